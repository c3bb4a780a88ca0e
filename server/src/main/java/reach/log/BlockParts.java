package reach.log;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.sketch.Pieces;

/// The contents of a block, or of one request on its way into a block.
///
/// @param shared the records that every group reads, as a slice
/// @param slices one for each of some consecutive groups, or for each of the pieces
/// @param pieces null for the groups of the founding set, or of the set that was asked for
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record BlockParts(byte[] shared, byte[][] slices, @Nullable Pieces pieces) {
  public BlockParts(byte[] shared, byte[][] slices) {
    this(shared, slices, null);
  }

  /// With no shared part.
  public static BlockParts of(byte[][] slices) {
    return new BlockParts(SliceFormat.write(), slices);
  }

  /// With nothing but a shared part.
  public static BlockParts sharing(int groups, Change... shared) {
    return new BlockParts(SliceFormat.write(shared), new byte[groups][0]);
  }

  /// @param all with the same pieces
  static BlockParts join(List<BlockParts> all) {
    byte[][] slices = new byte[all.getFirst().slices.length][];
    Arrays.setAll(
        slices, group -> SliceFormat.join(all.stream().map(each -> each.slices[group]).toList()));
    return new BlockParts(
        SliceFormat.join(all.stream().map(BlockParts::shared).toList()),
        slices,
        all.getFirst().pieces);
  }

  /// Other changes, sliced alike.
  public BlockParts withSlices(byte[][] others) {
    return new BlockParts(shared, others, pieces);
  }

  /// What the store of one of the groups applies: the shared part, and then its own slice.
  public byte[] forStore(int slice) {
    return SliceFormat.join(List.of(shared, slices[slice]));
  }

  public long bytes() {
    return shared.length + Arrays.stream(slices).mapToLong(slice -> slice.length).sum();
  }
}
