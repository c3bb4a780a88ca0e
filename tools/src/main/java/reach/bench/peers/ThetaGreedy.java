package reach.bench.peers;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.datasketches.theta.CompactThetaSketch;
import org.apache.datasketches.theta.HashIterator;
import org.apache.datasketches.theta.UpdatableThetaSketch;
import org.apache.datasketches.theta.UpdatableThetaSketchBuilder;
import org.jspecify.annotations.Nullable;
import reach.api.PlanRequest;
import reach.api.Target;
import reach.bench.exact.Contenders;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.PairIndex;
import reach.bench.exact.Pool;
import reach.generate.PairSource;

/// Lazy greedy on one DataSketches theta sketch for each segment.
///
/// The library builds the sketches. Set operations then work on their sorted hashes directly, which
/// spares an object for each gain, and never trims a union, which keeps all the accuracy there is.
final class ThetaGreedy {
  private static final long[] EMPTY = {Long.MAX_VALUE};

  private final PairSource source;

  /// Each segment's hashes, ascending, and last its theta.
  private final long[][] sketches;

  private final int[] sizes;
  private final long[] bySize;

  ThetaGreedy(PairIndex index, int lgK) {
    source = index.source();
    sketches =
        IntStream.range(0, source.segments())
            .parallel()
            .mapToObj(segment -> sketch(index.members(segment), lgK))
            .toArray(long[][]::new);
    sizes =
        IntStream.range(0, sketches.length)
            .map(segment -> (int) estimate(sketches[segment].length - 1, thetaOf(segment)))
            .toArray();
    bySize = Contenders.rank(sizes.length, segment -> sizes[segment]);
  }

  private static long[] sketch(int[] households, int lgK) {
    if (households.length == 0) {
      return EMPTY;
    }
    UpdatableThetaSketch sketch = new UpdatableThetaSketchBuilder().setLgK(lgK).build();
    for (int household : households) {
      sketch.update((long) household);
    }
    CompactThetaSketch compact = sketch.compact();
    long[] hashes = new long[compact.getRetainedEntries() + 1];
    HashIterator ascending = compact.iterator();
    for (int i = 0; ascending.next(); i++) {
      hashes[i] = ascending.get();
    }
    hashes[hashes.length - 1] = compact.getThetaLong();
    return hashes;
  }

  private long thetaOf(int segment) {
    return sketches[segment][sketches[segment].length - 1];
  }

  private static long estimate(long count, long theta) {
    return Math.round(count * ((double) Long.MAX_VALUE / theta));
  }

  /// The picks, and their estimated reach.
  ExactGreedy.Plan plan(PlanRequest request) {
    Coverage coverage = new Coverage(request.target());
    IntArrayList picks = new IntArrayList(Pool.known(source, request.include()));
    picks.forEach(coverage::pick);
    BitSet pool = Pool.of(source, request);
    new Contenders(bySize, pool, s -> sizes[s])
        .pick(request.k(), picks, coverage::gain, coverage::pick);
    if (picks.size() < request.k()) {
      // The sketches see nothing left to gain, but the largest segments usually add something.
      picks.forEach(pool::clear);
      new Contenders(bySize, pool, s -> sizes[s])
          .pick(request.k(), picks, s -> sizes[s], _ -> true);
    }
    return new ExactGreedy.Plan(picks, coverage.reach());
  }

  /// The target and the picks so far, below the smallest theta of any sketch involved.
  private final class Coverage {
    private final Hashes covered = new Hashes();
    private final LongArrayList gained = new LongArrayList();

    /// The target's hashes that are not covered, or null if it has no `all_of` or `any_of`.
    private @Nullable Hashes open;

    private long theta = Long.MAX_VALUE;

    Coverage(Target target) {
      target.allOf().forEach(id -> keepOnly(List.of(id)));
      target.alternatives().forEach(this::keepOnly);
      for (int segment : Pool.known(source, target.noneOf())) {
        pick(segment);
      }
      gained.clear();
    }

    private void keepOnly(List<String> ids) {
      Hashes union = new Hashes();
      for (int segment : Pool.known(source, ids)) {
        theta = Math.min(theta, thetaOf(segment));
        long[] hashes = sketches[segment];
        for (int i = 0; hashes[i] < theta; i++) {
          if (isOpen(hashes[i])) {
            union.add(hashes[i]);
          }
        }
      }
      open = union;
    }

    private boolean isOpen(long hash) {
      return open == null ? !covered.contains(hash) : open.contains(hash);
    }

    int gain(int segment) {
      long[] hashes = sketches[segment];
      long below = Math.min(theta, thetaOf(segment));
      int count = 0;
      for (int i = 0; hashes[i] < below; i++) {
        count += isOpen(hashes[i]) ? 1 : 0;
      }
      return (int) Math.min(sizes[segment], estimate(count, below));
    }

    /// Returns whether anything may be left to gain.
    boolean pick(int segment) {
      long[] hashes = sketches[segment];
      if (thetaOf(segment) < theta) {
        theta = thetaOf(segment);
        if (open != null) {
          open.keepBelow(theta);
        }
      }
      for (int i = 0; hashes[i] < theta; i++) {
        if (open == null ? covered.add(hashes[i]) : open.remove(hashes[i])) {
          gained.add(hashes[i]);
        }
      }
      return open == null || !open.isEmpty();
    }

    long reach() {
      return estimate(gained.longStream().filter(hash -> hash < theta).count(), theta);
    }
  }
}
