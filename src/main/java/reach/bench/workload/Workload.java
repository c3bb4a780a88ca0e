package reach.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.generate.Dice;
import reach.generate.Generator;
import reach.generate.Market;
import reach.generate.Zipf;

/// An endless list of distinct questions about one data set.
///
/// Each class has 200 *themes*, a pool and a target, drawn by Zipf's law: the busiest gets 13% of
/// the class's questions and the busiest five a third. Each question then excludes segments of its
/// own, so no two are the same.
public final class Workload {
  public static final int DEFAULT_K = 300;

  private static final int QUESTION = 10;
  private static final int THEME = 11;
  private static final int THEMES = 200;
  private static final Zipf POPULARITY = new Zipf(THEMES, 1);
  private static final List<String> NONE = List.of();
  private static final List<String> GIANT_SHELVES =
      List.of(Market.GIANTS, Market.CUSTOMERS, "geo/");

  /// Any hundred questions in a row hold each class's exact share.
  private static final List<QueryClass> ROTA =
      Arrays.stream(QueryClass.values())
          .flatMap(kind -> Collections.nCopies(kind.percent(), kind).stream())
          .toList();

  private record Theme(
      @Nullable Selection candidates, List<String> barred, List<String> include, Target target) {}

  private final Generator data;
  private final int k;
  private final Witnesses witnesses;
  private final Map<Integer, Theme> themes = new ConcurrentHashMap<>();

  public Workload(Generator data) {
    this(data, DEFAULT_K);
  }

  public Workload(Generator data, int k) {
    this.data = data;
    this.k = k;
    witnesses = new Witnesses(data);
  }

  /// Question `number` of the mix.
  public Question question(long number) {
    return question(ROTA.get(Math.floorMod(number * 37, ROTA.size())), number);
  }

  /// A question of the given class, for studies of one class.
  public Question question(QueryClass kind, long number) {
    Dice dice = new Dice(data.seed(), QUESTION, number);
    Theme theme =
        themes.computeIfAbsent(
            ROTA.indexOf(kind) * THEMES + POPULARITY.draw(dice),
            key -> theme(kind, new Dice(data.seed(), THEME, key)));
    List<String> include = theme.include().stream().limit(k / 2).toList();
    List<String> excluded = witnesses.scattered(3, dice);
    excluded.add(data.name(Math.floorMod(number * 1_000_003, data.segments())));
    excluded.removeAll(include);
    Selection exclude = new Selection(theme.barred(), List.copyOf(excluded));
    return new Question(
        number,
        kind,
        new PlanRequest(
            k, theme.candidates(), exclude, include, theme.target(), false, false, When.NOW));
  }

  private Theme theme(QueryClass kind, Dice dice) {
    return switch (kind) {
      case ALL -> new Theme(null, NONE, NONE, Target.EVERYONE);
      case NO_GIANTS -> new Theme(null, GIANT_SHELVES, NONE, Target.EVERYONE);
      case BROAD_PREFIX -> pool(providers(1 + dice.below(5), dice), NONE);
      case NARROW_PREFIX -> pool(shelves(dice), NONE);
      case LIST -> pool(NONE, witnesses.list(2_000 + dice.below(6_000), dice));
      case INCLUDE ->
          new Theme(
              null, GIANT_SHELVES, witnesses.scattered(5 + dice.below(26), dice), Target.EVERYONE);
      case TARGET_LARGE -> {
        String shelf = dice.chance(0.7) ? "geo/region/" : Market.GIANTS;
        yield aimed(witnesses.on(shelf, dice), NONE, NONE, dice);
      }
      case TARGET_MEDIUM ->
          aimed(NONE, witnesses.several("geo/state/", 1 + dice.below(3), dice), NONE, dice);
      case TARGET_SMALL ->
          dice.chance(0.5)
              ? aimed(witnesses.on("geo/city/", dice), NONE, NONE, dice)
              : aimed(
                  both(witnesses.on("geo/state/", dice), witnesses.on(Market.GIANTS, dice)),
                  NONE,
                  witnesses.on(Market.CUSTOMERS, dice),
                  dice);
      case TARGET_TINY -> aimed(witnesses.smallZip(dice), NONE, NONE, dice);
      case ON_TOP -> {
        List<String> bought =
            both(witnesses.on(Market.GIANTS, dice), witnesses.scattered(19, dice));
        yield aimed(NONE, NONE, bought, dice);
      }
      case NEAR_EQUAL ->
          pool(List.of(dice.chance(0.3) ? "panel/" : any(Market.PANELS, dice)), NONE);
    };
  }

  private static Theme pool(List<String> prefixes, List<String> segments) {
    return new Theme(new Selection(prefixes, List.copyOf(segments)), NONE, NONE, Target.EVERYONE);
  }

  /// Places are barred, since the region around a targeted city would cover it in one pick.
  private static Theme aimed(
      List<String> allOf, List<String> anyOf, List<String> noneOf, Dice dice) {
    Target target = new Target(allOf, anyOf, noneOf);
    if (dice.chance(0.3)) {
      return new Theme(new Selection(providers(3 + dice.below(6), dice), NONE), NONE, NONE, target);
    }
    boolean insideGiant = allOf.stream().anyMatch(id -> id.startsWith(Market.GIANTS));
    return new Theme(null, insideGiant ? GIANT_SHELVES : List.of("geo/"), NONE, target);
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

  private static List<String> both(List<String> first, List<String> second) {
    List<String> all = new ArrayList<>(first);
    all.addAll(second);
    return List.copyOf(all);
  }
}
