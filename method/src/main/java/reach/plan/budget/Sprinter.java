package reach.plan.budget;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.SegmentLists;
import reach.plan.check.Allowance;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;

/// Chooses and fetches the whole columns for each leg of a [PricedFollower]. For one plan.
final class Sprinter {
  /// A sprint may take this many bytes for each of [reach.plan.Budgets#heldPairs].
  private static final double SPRINT_BYTES = 13;

  /// A sprint and its greedy take so many for a pair, and for a household.
  private static final double BYTES_PER_PAIR = 12;

  private static final double BYTES_PER_HOUSEHOLD = 28;

  /// A pair that is sent to the gateway and turned into a row costs as much as so many in a sum.
  private static final double PAIR_COST = 4;

  /// The whole columns of the included segments, and of the rivals in some places.
  record Sprint(BitSet places, Shortlist list, PricedGreedy greedy) {}

  private final Context context;
  private final Fitter fitter;
  private final PricedDraft draft;
  private final Rivals rivals;
  private final Course course;
  private @Nullable Sprint last;

  /// The pairs that the last sprint would have had with no leaders.
  private double keptPairs;

  /// @param draft on a sample, which says how large the target is
  Sprinter(Context context, Fitter fitter, PricedDraft draft, Rivals rivals, Course course) {
    this.context = context;
    this.fitter = fitter;
    this.draft = draft;
    this.rivals = rivals;
    this.course = course;
  }

  /// Each pair may bring a household of its own, until the target has no more.
  static double mostPairs(Context context, PricedDraft draft) {
    double bytes = SPRINT_BYTES * context.budgets.heldPairs();
    double ofAll = BYTES_PER_HOUSEHOLD * draft.list().sample.open();
    return Math.min(
        context.budgets.heldPairs(),
        Math.max(bytes / (BYTES_PER_PAIR + BYTES_PER_HOUSEHOLD), (bytes - ofAll) / BYTES_PER_PAIR));
  }

  /// The last sprint if it has all that is wanted, and otherwise a new one. Null if none fits.
  ///
  /// @param kept rivals that it must have beside the trails' picks
  /// @param budget about what the trails' leaders may cost, in pairs
  @Nullable Sprint next(int[] kept, List<Trail> trails, double budget) {
    BitSet places = new BitSet();
    Stream.concat(Stream.of(kept), trails.stream().map(Trail::picks))
        .flatMapToInt(Arrays::stream)
        .forEach(segment -> places.set(rivals.placeOf(segment)));
    if (!addLeaders(places, trails, budget)) {
      return null;
    }
    if (last == null || !places.stream().allMatch(last.places::get)) {
      last = null;
      last = fetch(places);
    }
    return last;
  }

  /// The share of the last sprint that its leaders take. No budget makes the rest smaller.
  double shareOfLeaders(Sprint sprint) {
    return Math.max(0, 1 - keptPairs / Math.max(1, (double) sprint.list.pairs()));
  }

  /// Whether sprints that double would come to hold every rival within the allowance. Such a sprint
  /// ends all the runs, however slow they have been.
  boolean canGrowToAll(double pairCost) {
    double pairs = Arrays.stream(rivals.sizes()).asDoubleStream().sum();
    return pairs + draft.pairsOf(context.problem.include()) <= mostPairs(context, draft)
        && course.hasRoomFor(2 * pairCost * Allowance.costOfColumns(pairs, rivals.count()));
  }

  /// The trails take turns. Says whether the first leader of each fitted.
  private boolean addLeaders(BitSet places, List<Trail> trails, double budget) {
    double pairs =
        draft.pairsOf(context.problem.include())
            + places.stream().mapToDouble(place -> rivals.sizes()[place]).sum();
    keptPairs = pairs;
    double most = mostPairs(context, draft);
    double room = Math.min(budget, most);
    int count = (int) (room / Allowance.costOfColumns(1, 1)) + 1;
    List<int[]> leaders = trails.stream().map(trail -> trail.leaders(count, places)).toList();
    for (int rank = 0; rank < count && room > 0; rank++) {
      for (int[] own : leaders) {
        if (rank < own.length && !places.get(own[rank])) {
          int size = rivals.sizes()[own[rank]];
          if (pairs + size > most) {
            return rank > 0;
          }
          places.set(own[rank]);
          pairs += size;
          room -= Allowance.costOfColumns(size, 1);
        }
      }
    }
    return pairs <= most;
  }

  private @Nullable Sprint fetch(BitSet places) {
    context.memory.hold(Memory.Use.SAMPLE, 0);
    int[] segments =
        SegmentLists.join(context.problem.include(), rivals.at(places.stream().toArray()));
    Shortlist list =
        new Sampler(context, new int[0], draft.list().sample.open())
            .columns(segments, 1, context.budgets.heldPairs());
    course.spend(Allowance.costOfColumns(PAIR_COST * (double) list.pairs(), list.size()));
    return list.sample.isWhole() ? new Sprint(places, list, fitter.greedy(list)) : null;
  }
}
