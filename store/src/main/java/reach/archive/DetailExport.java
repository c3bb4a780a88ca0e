package reach.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import reach.change.Detail;
import reach.change.DetailBatch;
import reach.store.details.DetailReader;
import reach.store.engine.LsmStore;

/// Turns the details at one snapshot of a saved store into changes for another cluster. Each sets a
/// value once, so they may be applied in any order and many times.
public final class DetailExport {
  private static final int BATCH_VALUES = 20_000;

  private final IntUnaryOperator segments;
  private final int groups;
  private final Consumer<byte[][]> changes;
  private DetailBatch batch = new DetailBatch();
  private int values;

  /// @param segments gives a saved segment's number in the other cluster
  /// @param groups how many the other cluster has
  /// @param changes takes one change at a time, as a slice for each group
  public DetailExport(IntUnaryOperator segments, int groups, Consumer<byte[][]> changes) {
    this.segments = segments;
    this.groups = groups;
    this.changes = changes;
  }

  public void run(Path folder, String identity, long snapshot) throws IOException {
    try (DetailReader details = LsmStore.detailsIn(folder, identity, snapshot)) {
      for (Detail detail : Detail.values()) {
        details.forEach(
            detail,
            (segment, bytes, offset, length) ->
                add(detail, segment, Arrays.copyOfRange(bytes, offset, offset + length)));
      }
    }
    if (values > 0) {
      endBatch();
    }
  }

  private void add(Detail detail, int savedSegment, byte[] value) {
    batch.set(detail, segments.applyAsInt(savedSegment), value);
    if (++values == BATCH_VALUES) {
      endBatch();
    }
  }

  private void endBatch() {
    changes.accept(batch.slices(groups));
    batch = new DetailBatch();
    values = 0;
  }
}
