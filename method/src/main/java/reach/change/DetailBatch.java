package reach.change;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Details to set or clear, on their way into a block. Not thread-safe.
///
/// A segment's details are kept by one group: its number modulo the number of groups. So the groups
/// share even a small catalog evenly, and a search by words runs on all of them at once.
public final class DetailBatch {
  private final Map<Detail, Int2ObjectMap<byte[]>> columns = new EnumMap<>(Detail.class);

  /// The last value for a segment wins, and an empty one clears the detail.
  public void set(Detail detail, int segment, byte[] value) {
    columns.computeIfAbsent(detail, _ -> new Int2ObjectOpenHashMap<>()).put(segment, value);
  }

  /// One slice for each group.
  public byte[][] slices(int groups) {
    List<List<Change>> changes =
        Stream.<List<Change>>generate(ArrayList::new).limit(groups).toList();
    columns.forEach(
        (detail, values) -> {
          var shares = new DetailColumn.Builder[groups];
          Arrays.setAll(shares, _ -> new DetailColumn.Builder(detail));
          int[] segments = values.keySet().toIntArray();
          Arrays.sort(segments);
          for (int segment : segments) {
            shares[segment % groups].add(segment, values.get(segment));
          }
          for (int group = 0; group < groups; group++) {
            DetailColumn column = shares[group].build();
            if (column.size() > 0) {
              changes.get(group).add(new Change.Describe(column));
            }
          }
        });
    return changes.stream()
        .map(own -> SliceFormat.write(own.toArray(Change[]::new)))
        .toArray(byte[][]::new);
  }
}
