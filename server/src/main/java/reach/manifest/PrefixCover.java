package reach.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// A few short prefixes, one of which begins each of any number of IDs. They are the IDs themselves
/// while those are few, then the IDs' parts through the first slash, and last what all have in
/// common. Not thread-safe.
public final class PrefixCover {
  private static final int MOST_PREFIXES = 8;
  private static final int MOST_BYTES = 256;

  private final List<byte[]> prefixes = new ArrayList<>();
  private boolean headsOnly;

  public PrefixCover addAll(List<String> ids) {
    for (String id : ids) {
      byte[] bytes = id.getBytes(UTF_8);
      add(bytes, 0, bytes.length);
    }
    return this;
  }

  public void add(byte[] id, int offset, int length) {
    for (byte[] prefix : prefixes) {
      if (prefix.length <= length
          && Arrays.equals(prefix, 0, prefix.length, id, offset, offset + prefix.length)) {
        return;
      }
    }
    byte[] whole = Arrays.copyOfRange(id, offset, offset + length);
    byte[] added = headsOnly ? head(whole) : whole;
    prefixes.removeIf(longer -> Arrays.mismatch(added, longer) == added.length);
    prefixes.add(added);
    if (prefixes.size() > MOST_PREFIXES
        || prefixes.stream().mapToInt(prefix -> prefix.length).sum() > MOST_BYTES) {
      shorten();
    }
  }

  public List<String> toList() {
    return prefixes.stream().map(prefix -> new String(prefix, UTF_8)).sorted().toList();
  }

  private void shorten() {
    List<byte[]> before = List.copyOf(prefixes);
    prefixes.clear();
    if (headsOnly) {
      prefixes.add(before.stream().reduce(PrefixCover::common).orElseThrow());
    } else {
      headsOnly = true;
      before.forEach(prefix -> add(prefix, 0, prefix.length));
    }
  }

  private static byte[] head(byte[] id) {
    for (int at = 0; at < id.length; at++) {
      if (id[at] == '/') {
        return Arrays.copyOf(id, at + 1);
      }
    }
    return id;
  }

  /// Of two that differ, and ends between two characters.
  private static byte[] common(byte[] left, byte[] right) {
    int end = Arrays.mismatch(left, right);
    while (end > 0 && end < left.length && (left[end] & 0xC0) == 0x80) {
      end--;
    }
    return end < 0 ? left : Arrays.copyOf(left, end);
  }
}
