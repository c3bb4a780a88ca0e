package reach.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.Selection;
import reach.api.Target;
import reach.generate.market.Market;
import reach.generate.random.Dice;

/// Draws the candidates of each class of question.
final class Pools {
  /// @param candidates null for all segments
  /// @param barred prefixes to exclude
  record Pool(@Nullable Selection candidates, List<String> barred, List<String> include) {}

  private static final List<String> NONE = List.of();

  /// How many random prefixes a new pool bars, so that no other question has it.
  private static final int NEW_BARS = 4;

  /// The share of pools that offer bands. The rest bar them, since bands are large and would win
  /// every pick, which would hide what is hard in each shape's own segments.
  private static final double BANDED = 0.4;

  private final Witnesses witnesses;
  private final boolean bands;

  /// Targeted questions bar these, since the region around a city would cover it in one pick.
  private final List<String> traits;

  /// Those, and the other shelves with segments of many percent.
  private final List<String> giants;

  Pools(Witnesses witnesses, boolean classic, boolean bands) {
    this.bands = bands;
    this.witnesses = witnesses;
    traits = classic ? List.of("geo/") : List.of("geo/", "demo/");
    giants = Stream.concat(Stream.of(Market.MASS, Market.CUSTOMERS), traits.stream()).toList();
  }

  Pool draw(QueryClass kind, Target target, Dice dice) {
    Pool plain = drawPlain(kind, target, dice);
    if (!bands || kind == QueryClass.ALL || kind == QueryClass.LIST) {
      return plain;
    }
    Selection candidates = plain.candidates();
    if (!dice.chance(BANDED)) {
      return candidates == null ? barring(plain, List.of(Market.BANDS)) : plain;
    }
    if (kind == QueryClass.NEAR_EQUAL) {
      return under(List.of(Market.SCORES));
    }
    boolean scoresOnly = dice.chance(0.5);
    if (candidates == null) {
      return barring(plain, scoresOnly ? Market.TRAIT_BANDS : NONE);
    }
    List<String> prefixes = new ArrayList<>(candidates.prefixes());
    for (String seller : candidates.prefixes()) {
      Stream.concat(Stream.of(Market.SCORES), (scoresOnly ? NONE : Market.TRAIT_BANDS).stream())
          .map(kindOfBand -> kindOfBand + seller)
          .filter(prefix -> !witnesses.filled(prefix).isEmpty())
          .forEach(prefixes::add);
    }
    return under(prefixes);
  }

  private static Pool barring(Pool pool, List<String> prefixes) {
    List<String> barred = Stream.concat(pool.barred().stream(), prefixes.stream()).toList();
    return new Pool(pool.candidates(), barred, pool.include());
  }

  private Pool drawPlain(QueryClass kind, Target target, Dice dice) {
    return switch (kind) {
      case ALL -> allBut(NONE);
      case NO_GIANTS -> allBut(giants);
      case BROAD_PREFIX -> under(providers(1 + dice.below(5), dice));
      case NARROW_PREFIX -> under(shelves(dice));
      case LIST -> {
        List<String> listed = witnesses.list(2_000 + dice.below(6_000), dice);
        yield new Pool(new Selection(NONE, List.copyOf(listed)), NONE, NONE);
      }
      case INCLUDE -> new Pool(null, giants, witnesses.scattered(5 + dice.below(26), dice));
      case NEAR_EQUAL -> under(List.of(dice.chance(0.3) ? "panel/" : any(Market.PANELS, dice)));
      case TARGET_LARGE, TARGET_MEDIUM, TARGET_SMALL, TARGET_TINY, ON_TOP -> {
        boolean insideMass = target.allOf().stream().anyMatch(id -> id.startsWith(Market.MASS));
        yield dice.chance(0.3)
            ? under(providers(3 + dice.below(6), dice))
            : allBut(insideMass ? giants : traits);
      }
      // Zip codes stay in: they are all that most newcomers can be reached by.
      case SHORT_ROWS -> allBut(List.of("geo/region/", "geo/state/", "geo/city/", "demo/"));
      case MANY_PLACES, SOME_PLACES, FEW_PLACES ->
          dice.chance(0.3)
              ? under(
                  Stream.concat(
                          providers(3 + dice.below(6), dice).stream(), Stream.of(Market.LOCAL))
                      .toList())
              : allBut(giants);
    };
  }

  /// A pool that no other question has.
  Pool drawNew(QueryClass kind, Target target, Dice dice) {
    Pool drawn = draw(kind, target, dice);
    List<String> roots =
        drawn.candidates() == null
            ? Market.PROVIDERS.stream().map(provider -> provider + "/").toList()
            : drawn.candidates().prefixes();
    List<String> barred = new ArrayList<>(drawn.barred());
    for (int i = 0; i < NEW_BARS && !roots.isEmpty(); i++) {
      barred.add(somePartOf(any(roots, dice), dice));
    }
    // Excluding an included segment is an error.
    barred.removeIf(prefix -> drawn.include().stream().anyMatch(id -> id.startsWith(prefix)));
    return new Pool(drawn.candidates(), barred.stream().distinct().toList(), drawn.include());
  }

  /// One of a provider's shelves, or some segments of a shelf by their first digits.
  private static String somePartOf(String prefix, Dice dice) {
    if (Market.PROVIDERS.contains(prefix.substring(0, prefix.length() - 1))) {
      return prefix + any(Market.CATEGORIES, dice) + "/";
    }
    return (prefix.equals("panel/") ? any(Market.PANELS, dice) : prefix) + (100 + dice.below(100));
  }

  private static Pool allBut(List<String> prefixes) {
    return new Pool(null, prefixes, NONE);
  }

  private static Pool under(List<String> prefixes) {
    return new Pool(new Selection(prefixes, NONE), NONE, NONE);
  }

  private static List<String> providers(int draws, Dice dice) {
    return Stream.generate(() -> any(Market.PROVIDERS, dice) + "/")
        .limit(draws)
        .distinct()
        .toList();
  }

  /// One category, from one to eight providers.
  private static List<String> shelves(Dice dice) {
    String category = any(Market.CATEGORIES, dice);
    return providers(1 + dice.below(8), dice).stream()
        .map(provider -> provider + category + "/")
        .toList();
  }

  private static String any(List<String> choices, Dice dice) {
    return choices.get(dice.below(choices.size()));
  }
}
