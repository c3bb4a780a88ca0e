package reach.manifest;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.DistinctPairs;

/// How much a load, or one of its batches, replaces. A gateway judges from this whether a commit is
/// small enough, and whether it shrinks its segments too much.
///
/// @param segments a RoaringBitmap in its portable format
/// @param distinct the bytes of its [DistinctPairs], or null if a release before 0.7.0 took a batch
/// @param prefix see [ChangeRequest.OpenLoad]. A batch has none.
/// @param digests only a [Command.Judge] gives them, from format level 8 on
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record LoadContents(
    long rows,
    byte[] segments,
    byte @Nullable [] distinct,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String prefix,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LoadDigests digests) {
  public LoadContents(long rows, byte[] segments, byte @Nullable [] distinct) {
    this(rows, segments, distinct, null, null);
  }

  public static LoadContents of(long rows, RoaringBitmap segments) {
    return of(rows, segments, null);
  }

  public static LoadContents of(
      long rows, RoaringBitmap segments, @Nullable DistinctPairs distinct) {
    var bytes = ByteBuffer.allocate(segments.serializedSizeInBytes());
    segments.serialize(bytes);
    return new LoadContents(rows, bytes.array(), distinct == null ? null : distinct.toBytes());
  }

  public LoadContents under(@Nullable String loadPrefix) {
    return new LoadContents(rows, segments, distinct, loadPrefix, digests);
  }

  public LoadContents with(@Nullable LoadDigests sample) {
    return new LoadContents(rows, segments, distinct, prefix, sample);
  }

  LoadContents without(int droppedRows) {
    return new LoadContents(rows - droppedRows, segments, distinct);
  }

  /// Its rows, less those that are known to repeat others.
  public long distinctPairs() {
    DistinctPairs counted = readDistinct();
    return counted == null ? rows : counted.among(rows);
  }

  public @Nullable DistinctPairs readDistinct() {
    require(
        distinct == null || distinct.length == DistinctPairs.BYTES,
        "a load's count of distinct pairs is garbled");
    return distinct == null ? null : new DistinctPairs(distinct);
  }

  public RoaringBitmap readSegments() {
    var bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(segments));
    } catch (IOException | RuntimeException _) {
      // The library reports a garbled bitmap with all kinds of exceptions.
      throw new Refusal(Reason.MALFORMED, "a load's segments are garbled");
    }
    return bitmap;
  }
}
