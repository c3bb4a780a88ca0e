package reach.change;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// One detail of some segments. It is written as the detail's code, the gaps between the segments
/// (packed), the values' lengths (packed), and the values end to end.
///
/// @param segments distinct and ascending
/// @param starts segment `i` has the `values` from `starts[i]` up to `starts[i + 1]`
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record DetailColumn(Detail detail, int[] segments, int[] starts, byte[] values) {
  /// Builds a column from ascending segments.
  public static final class Builder {
    private final Detail detail;
    private final IntArrayList segments = new IntArrayList();
    private final IntArrayList starts = IntArrayList.of(0);
    private final WireWriter values = new WireWriter();

    public Builder(Detail detail) {
      this.detail = detail;
    }

    public void add(int segment, byte[] value) {
      require(value.length <= Detail.MAX_BYTES, "a detail is too long");
      segments.add(segment);
      values.writeRaw(value);
      starts.add(values.size());
    }

    public DetailColumn build() {
      return new DetailColumn(detail, segments.toIntArray(), starts.toIntArray(), values.toBytes());
    }
  }

  public int size() {
    return segments.length;
  }

  public byte[] value(int place) {
    return Arrays.copyOfRange(values, starts[place], starts[place + 1]);
  }

  /// About what it takes of the heap.
  public long bytes() {
    return 2L * Integer.BYTES * segments.length + values.length;
  }

  public void write(WireWriter out) {
    int[] gaps = new int[size()];
    int[] lengths = new int[size()];
    for (int i = 0; i < gaps.length; i++) {
      gaps[i] = segments[i] - (i == 0 ? 0 : segments[i - 1] + 1);
      lengths[i] = starts[i + 1] - starts[i];
    }
    out.writeVarint(detail.code());
    out.writePacked(gaps, gaps.length);
    out.writePacked(lengths, lengths.length);
    out.writeBytes(values);
  }

  public static DetailColumn read(WireReader in) {
    Detail detail = Detail.withCode(in.readVarint());
    int[] segments = in.readPacked();
    int[] lengths = in.readPacked();
    byte[] values = in.readBytes();
    require(lengths.length == segments.length, "some details do not match their segments");
    int[] starts = new int[segments.length + 1];
    for (int i = 0; i < segments.length; i++) {
      segments[i] += i == 0 ? 0 : segments[i - 1] + 1;
      starts[i + 1] = starts[i] + lengths[i];
      require(segments[i] >= 0 && lengths[i] <= Detail.MAX_BYTES, "a detail is out of range");
    }
    require(starts[segments.length] == values.length, "some details do not match their lengths");
    return new DetailColumn(detail, segments, starts, values);
  }
}
