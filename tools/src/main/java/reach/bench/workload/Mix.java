package reach.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import reach.generate.market.Shape;

/// How many questions in a hundred are of each class, and how many of those are new.
@SuppressWarnings("ImmutableEnumChecker") // The list cannot be changed.
public enum Mix {
  /// Four fifths are warm, 15 name a new pool and 5 a new target.
  STANDARD(
      share(QueryClass.ALL, 5, 1, 0),
      share(QueryClass.NO_GIANTS, 6, 2, 0),
      share(QueryClass.BROAD_PREFIX, 8, 2, 0),
      share(QueryClass.NARROW_PREFIX, 7, 1, 0),
      share(QueryClass.LIST, 7, 1, 0),
      share(QueryClass.INCLUDE, 5, 1, 0),
      share(QueryClass.TARGET_LARGE, 6, 1, 1),
      share(QueryClass.TARGET_MEDIUM, 6, 1, 1),
      share(QueryClass.TARGET_SMALL, 4, 1, 1),
      share(QueryClass.TARGET_TINY, 3, 1, 0),
      share(QueryClass.ON_TOP, 6, 1, 1),
      share(QueryClass.NEAR_EQUAL, 5, 1, 0),
      share(QueryClass.SHORT_ROWS, 5, 1, 0),
      share(QueryClass.MANY_PLACES, 2, 0, 0),
      share(QueryClass.SOME_PLACES, 2, 0, 1),
      share(QueryClass.FEW_PLACES, 3, 0, 0)),

  /// The standard mix's classes and themes, with every question warm.
  WARM(STANDARD.rota.stream().map(turn -> new Turn(turn.kind(), Novelty.WARM))),

  /// The standard mix's questions with prices, and nine in ten with a budget.
  PRICED(STANDARD.rota.stream()),

  /// Every target is a new list of places.
  NEW_TARGETS(
      share(QueryClass.MANY_PLACES, 0, 0, 33),
      share(QueryClass.SOME_PLACES, 0, 0, 34),
      share(QueryClass.FEW_PLACES, 0, 0, 33)),

  /// The questions of the classic shapes, which all have `k` = 300.
  CLASSIC(
      share(QueryClass.ALL, 8, 0, 0),
      share(QueryClass.NO_GIANTS, 10, 0, 0),
      share(QueryClass.BROAD_PREFIX, 12, 0, 0),
      share(QueryClass.NARROW_PREFIX, 10, 0, 0),
      share(QueryClass.LIST, 10, 0, 0),
      share(QueryClass.INCLUDE, 8, 0, 0),
      share(QueryClass.TARGET_LARGE, 8, 0, 0),
      share(QueryClass.TARGET_MEDIUM, 8, 0, 0),
      share(QueryClass.TARGET_SMALL, 6, 0, 0),
      share(QueryClass.TARGET_TINY, 4, 0, 0),
      share(QueryClass.ON_TOP, 8, 0, 0),
      share(QueryClass.NEAR_EQUAL, 8, 0, 0));

  /// Has no factor in common with 100, so any hundred questions in a row hold the exact shares.
  private static final int STRIDE = 37;

  private record Turn(QueryClass kind, Novelty novelty) {}

  private final List<Turn> rota;

  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only read.
  Mix(Stream<Turn>... shares) {
    rota = Stream.of(shares).flatMap(turns -> turns).toList();
  }

  private static Stream<Turn> share(QueryClass kind, int warm, int newPools, int newTargets) {
    return Stream.of(
            Collections.nCopies(warm, new Turn(kind, Novelty.WARM)),
            Collections.nCopies(newPools, new Turn(kind, Novelty.NEW_POOL)),
            Collections.nCopies(newTargets, new Turn(kind, Novelty.NEW_TARGET)))
        .flatMap(List::stream);
  }

  public static Mix usualFor(Shape shape) {
    return shape.isClassic() ? CLASSIC : STANDARD;
  }

  public List<QueryClass> classes() {
    return rota.stream().map(Turn::kind).distinct().toList();
  }

  QueryClass kind(long number) {
    return turn(number).kind();
  }

  public Novelty novelty(long number) {
    return turn(number).novelty();
  }

  private Turn turn(long number) {
    return rota.get(Math.floorMod(number * STRIDE, rota.size()));
  }

  /// How many turns in a hundred go to the classes before this one.
  int turnsBefore(QueryClass kind) {
    return (int) rota.stream().filter(turn -> turn.kind().compareTo(kind) < 0).count();
  }

  /// The name on the command line.
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
