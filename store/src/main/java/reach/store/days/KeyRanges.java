package reach.store.days;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/// The keys that decide the days of some ascending segments' pairs, in a range of households. They
/// are two ranges for each segment, numbered in order: its header, and those pairs.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record KeyRanges(int[] segments, int firstHousehold, int lastHousehold) {
  /// No household has the highest number.
  public static final int LAST_HOUSEHOLD = Integer.MAX_VALUE - 1;

  public int count() {
    return 2 * segments.length;
  }

  public long startOf(int range) {
    return DayRecords.key(segments[range / 2], range % 2 == 0 ? -1 : firstHousehold);
  }

  /// Above the range's last key, and not above any later key.
  public long endOf(int range) {
    return DayRecords.key(segments[range / 2], range % 2 == 0 ? -1 : lastHousehold) + 1;
  }

  public long end() {
    return endOf(count() - 1);
  }

  /// It must have two segments or two households.
  public List<KeyRanges> halves() {
    if (segments.length > 1) {
      int half = segments.length / 2;
      return Stream.of(
              Arrays.copyOf(segments, half), Arrays.copyOfRange(segments, half, segments.length))
          .map(some -> new KeyRanges(some, firstHousehold, lastHousehold))
          .toList();
    }
    int middle = (firstHousehold + lastHousehold) >>> 1;
    return List.of(
        new KeyRanges(segments, firstHousehold, middle),
        new KeyRanges(segments, middle + 1, lastHousehold));
  }
}
