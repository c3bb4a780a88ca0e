package reach.plan;

import org.roaringbitmap.RoaringBitmap;
import reach.sketch.SketchSpec;

/// A request, answered in two steps: a quick look at the segments' sizes, which may be shared and
/// moving on, and then rounds to the shards at the snapshot that those sizes were of.
public interface Query<A> {
  /// The segments whose sizes [#survey] reads.
  RoaringBitmap segments();

  /// Takes what it needs of the sizes. The dictionary must have every segment that has one.
  Job<A> survey(SizeTable sizes);

  /// The rest of the work.
  @FunctionalInterface
  interface Job<A> {
    A run(Setting setting);
  }

  /// The snapshot to answer on, its spec, its shards, and the limits of this run.
  record Setting(long snapshot, int specNumber, SketchSpec spec, Shards shards, WorkLimit limit) {}
}
