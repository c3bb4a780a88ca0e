package reach.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/// Prefixes in byte order, without those that another covers. They share one array, so that a pass
/// over many of them reads memory in order. Immutable.
final class SortedPrefixes {
  private final byte[] bytes;
  private final int[] starts;

  SortedPrefixes(Collection<String> prefixes) {
    List<byte[]> kept = new ArrayList<>();
    for (byte[] prefix :
        prefixes.stream().map(p -> p.getBytes(UTF_8)).sorted(Arrays::compareUnsigned).toList()) {
      if (kept.isEmpty() || !covers(kept.getLast(), prefix)) {
        kept.add(prefix);
      }
    }
    starts = new int[kept.size() + 1];
    bytes = new byte[kept.stream().mapToInt(prefix -> prefix.length).sum()];
    for (int i = 0; i < kept.size(); i++) {
      byte[] prefix = kept.get(i);
      System.arraycopy(prefix, 0, bytes, starts[i], prefix.length);
      starts[i + 1] = starts[i] + prefix.length;
    }
  }

  int size() {
    return starts.length - 1;
  }

  int length(int index) {
    return starts[index + 1] - starts[index];
  }

  /// Eight bytes from position `at` of a prefix. Those past its end are junk.
  long word(int index, int at) {
    return NameWords.word(bytes, starts[index] + at);
  }

  String get(int index) {
    return new String(bytes, starts[index], length(index), UTF_8);
  }

  /// Orders a name against all those that start with a prefix; zero if it is one of them.
  int compare(byte[] name, int index) {
    int shared = Math.min(name.length, length(index));
    return Integer.signum(
        Arrays.compareUnsigned(name, 0, shared, bytes, starts[index], starts[index + 1]));
  }

  /// The index of the prefix that a name starts with, or -1.
  int search(byte[] name) {
    for (int low = 0, high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = compare(name, middle);
      if (order == 0) {
        return middle;
      } else if (order > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1;
  }

  private static boolean covers(byte[] prefix, byte[] other) {
    int difference = Arrays.mismatch(prefix, other);
    return difference == -1 || difference == prefix.length;
  }
}
