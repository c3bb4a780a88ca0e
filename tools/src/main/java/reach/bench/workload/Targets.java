package reach.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import reach.api.Target;
import reach.generate.market.Market;
import reach.generate.random.Dice;

/// Draws the targets of each class of question.
final class Targets {
  private static final List<String> NONE = List.of();
  private static final String ZIPS = Market.PLACE_SHELVES.getLast();

  /// A list of places is made of runs of 10 to 200 neighbouring zip codes.
  private static final int SHORTEST_RUN = 10;

  private static final int LONGEST_RUN = 200;

  private final Witnesses witnesses;
  private final boolean classic;

  Targets(Witnesses witnesses, boolean classic) {
    this.witnesses = witnesses;
    this.classic = classic;
  }

  Target draw(QueryClass kind, Dice dice) {
    return switch (kind) {
      case ALL, NO_GIANTS, BROAD_PREFIX, NARROW_PREFIX, LIST, INCLUDE, NEAR_EQUAL ->
          Target.EVERYONE;
      case TARGET_LARGE -> within(dice.chance(0.7) ? "geo/region/" : Market.MASS, dice);
      case TARGET_MEDIUM ->
          new Target(
              NONE,
              witnesses.several("geo/state/", 1 + dice.below(3), dice),
              classic || dice.chance(0.5) ? NONE : witnesses.on(Market.CUSTOMERS, dice));
      case TARGET_SMALL -> dice.chance(0.5) ? cities(dice) : partOfState(dice);
      case TARGET_TINY -> new Target(witnesses.smallZip(dice), NONE, NONE);
      case ON_TOP ->
          new Target(
              NONE, NONE, both(witnesses.on(Market.MASS, dice), witnesses.scattered(19, dice)));
      case SHORT_ROWS -> new Target(witnesses.filled(Market.NEWCOMERS), NONE, NONE);
      case MANY_PLACES -> places(500, dice);
      case SOME_PLACES -> places(50, dice);
      case FEW_PLACES -> places(5, dice);
    };
  }

  /// A target that no other question has. Where a class has too few to choose from, it also leaves
  /// out two audiences.
  Target drawNew(QueryClass kind, Dice dice) {
    Target drawn = draw(kind, dice);
    return kind.compareTo(QueryClass.MANY_PLACES) >= 0
        ? drawn
        : new Target(
            drawn.allOf(), drawn.anyOf(), both(drawn.noneOf(), witnesses.scattered(2, dice)));
  }

  private Target within(String shelf, Dice dice) {
    return new Target(witnesses.on(shelf, dice), NONE, NONE);
  }

  private Target cities(Dice dice) {
    return classic
        ? within("geo/city/", dice)
        : new Target(
            NONE,
            witnesses.several("geo/city/", 1 + dice.below(3), dice),
            witnesses.on(Market.MASS, dice));
  }

  private Target partOfState(Dice dice) {
    return new Target(
        both(witnesses.on("geo/state/", dice), witnesses.on(Market.MASS, dice)),
        NONE,
        witnesses.on(Market.CUSTOMERS, dice));
  }

  /// From `least` zip codes to ten times as many. Bands of age and of income are chosen by leaving
  /// the others out, which every release can be asked.
  private Target places(int least, Dice dice) {
    List<String> zips = witnesses.filled(ZIPS);
    int count = Math.min(zips.size(), (int) (least * StrictMath.pow(10, dice.unit())));
    SortedSet<String> chosen = new TreeSet<>();
    while (chosen.size() < count) {
      int zip = dice.below(zips.size());
      int end = zip + SHORTEST_RUN + dice.below(LONGEST_RUN - SHORTEST_RUN);
      for (; zip < end && chosen.size() < count; zip++) {
        chosen.add(zips.get(zip % zips.size()));
      }
    }
    List<String> unwanted = new ArrayList<>(witnesses.on(Market.PURCHASES, dice));
    for (String shelf : Market.DEMOGRAPHICS) {
      List<String> bands = witnesses.filled(shelf);
      int width = Math.min(bands.size(), 4 + dice.below(4));
      int first = dice.below(bands.size() - width + 1);
      unwanted.addAll(bands.subList(0, first));
      unwanted.addAll(bands.subList(first + width, bands.size()));
    }
    return new Target(NONE, List.copyOf(chosen), List.copyOf(unwanted));
  }

  private static List<String> both(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
