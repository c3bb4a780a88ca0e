package reach.rehearsal;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.change.PairBatch;
import reach.plan.Names;
import reach.plan.PlanQuery;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.sketch.Household;

/// Pairs and questions that take the planner and the store down their usual paths. There are a few
/// wide segments, families that overlap, and many of nearly one size.
final class MadeUpData implements Names {
  static final int HOUSEHOLDS = 150_000;

  private static final int WIDE = 8;
  private static final int FAMILIES = 40;
  private static final int KIN = 3;
  private static final int EVEN = 100;
  private static final List<String> KINDS = List.of("wide/", "kin/", "even/");

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> names =
      IntStream.range(0, WIDE + FAMILIES * KIN + EVEN)
          .mapToObj(i -> KINDS.get(i < WIDE ? 0 : i < WIDE + FAMILIES * KIN ? 1 : 2) + i)
          .toList();

  /// Adds pairs for some households, and removes a few that they may have.
  PairBatch batch(int households) {
    var batch = new PairBatch();
    for (int i = 0; i < households; i++) {
      Household household = Household.of("h" + random.nextInt(HOUSEHOLDS));
      for (int wide = 0; wide < WIDE; wide++) {
        if (random.nextInt(3 + 2 * wide) == 0) {
          batch.add(household, wide);
        }
      }
      int family = random.nextInt(1 + random.nextInt(FAMILIES));
      for (int kin = 0; kin < KIN; kin++) {
        if (random.nextInt(4) > 0) {
          batch.add(household, WIDE + family * KIN + kin);
        }
      }
      batch.add(household, size() - 1 - random.nextInt(EVEN));
      if (random.nextInt(8) == 0) {
        batch.remove(household, random.nextInt(size()));
      }
    }
    return batch;
  }

  Query<?> count() {
    List<String> segments = random.ints(20, 0, size()).distinct().mapToObj(this::name).toList();
    var request = new ReachRequest(segments, target(), random.nextBoolean(), When.NOW);
    return new ReachQuery(request, this);
  }

  Query<?> plan() {
    int first = random.nextInt(KINDS.size());
    List<String> kinds = KINDS.subList(first, random.nextInt(first, KINDS.size()) + 1);
    var request =
        new PlanRequest(
            random.nextInt(2, 30),
            new Selection(kinds, List.of()),
            Selection.NONE,
            random.nextInt(6) == 0 ? List.of(name(WIDE)) : List.of(),
            target(),
            random.nextInt(3) == 0,
            random.nextInt(6) == 0,
            When.NOW);
    return new PlanQuery(request, this);
  }

  private Target target() {
    List<String> none = List.of();
    List<String> one = List.of(name(random.nextInt(WIDE)));
    return switch (random.nextInt(6)) {
      case 0 -> new Target(one, none, none);
      case 1 -> new Target(none, none, one);
      case 2 -> new Target(none, List.of(name(WIDE), name(WIDE + KIN)), one);
      default -> Target.EVERYONE;
    };
  }

  @Override
  public int size() {
    return names.size();
  }

  @Override
  public int find(String name) {
    return names.indexOf(name);
  }

  @Override
  public String name(int segment) {
    return names.get(segment);
  }

  @Override
  public int compare(int left, int right) {
    return name(left).compareTo(name(right));
  }

  @Override
  public RoaringBitmap withPrefixes(List<String> prefixes) {
    return RoaringBitmap.bitmapOf(
        IntStream.range(0, size())
            .filter(segment -> prefixes.stream().anyMatch(name(segment)::startsWith))
            .toArray());
  }
}
