package reach.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/// A few short prefixes, one of which begins each of any number of IDs. They are the IDs themselves
/// while those are few, then the IDs' parts through the first slash, and last what all have in
/// common. Not thread-safe.
public final class PrefixCover {
  private static final int MOST_PREFIXES = 8;
  private static final int MOST_BYTES = 256;
  private static final int SLOT_BITS = 10;
  private static final long GOLDEN_RATIO = 0x9e37_79b9_7f4a_7c15L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /// A prefix that fits in two words.
  private record Brief(long low, long high, long lowMask, long highMask, int length) {
    static final int BYTES = 2 * Long.BYTES;

    static Brief of(byte[] prefix) {
      byte[] text = Arrays.copyOf(prefix, BYTES);
      byte[] mask = new byte[BYTES];
      Arrays.fill(mask, 0, prefix.length, (byte) -1);
      return new Brief(
          (long) WORDS.get(text, 0),
          (long) WORDS.get(text, Long.BYTES),
          (long) WORDS.get(mask, 0),
          (long) WORDS.get(mask, Long.BYTES),
          prefix.length);
    }

    /// Negative just if it begins the ID that has these words and this length.
    long match(long idLow, long idHigh, int idLength) {
      long difference =
          ((idLow ^ low) & lowMask) | ((idHigh ^ high) & highMask) | ((idLength - length) >>> 31);
      return (difference - 1) & ~difference;
    }
  }

  private final List<byte[]> prefixes = new ArrayList<>();

  /// The shortest first.
  private Brief[] brief = {};

  /// By [#slotOf], the index of the only one of [#brief] that may begin an ID.
  private final byte[] slots = new byte[1 << SLOT_BITS];

  private boolean hasSlots;
  private boolean headsOnly;

  public PrefixCover addAll(List<String> ids) {
    for (String id : ids) {
      byte[] bytes = id.getBytes(UTF_8);
      add(bytes, 0, bytes.length);
    }
    return this;
  }

  public void add(byte[] id, int offset, int length) {
    if (offset > id.length - Brief.BYTES || !hasBriefPrefix(id, offset, length)) {
      addByBytes(id, offset, length);
    }
  }

  /// Runs for every row of a batch. It has no branch on the bytes, since providers may alternate.
  private boolean hasBriefPrefix(byte[] id, int offset, int length) {
    long low = (long) WORDS.get(id, offset);
    long high = (long) WORDS.get(id, offset + Long.BYTES);
    if (hasSlots) {
      return brief[slots[slotOf(low, high)]].match(low, high, length) < 0;
    }
    long found = 0;
    for (Brief prefix : brief) {
      found |= prefix.match(low, high, length);
    }
    return found < 0;
  }

  /// By as many bytes as the shortest prefix has.
  private int slotOf(long low, long high) {
    long key = (low & brief[0].lowMask) + 31 * (high & brief[0].highMask);
    return (int) ((key * GOLDEN_RATIO) >>> (Long.SIZE - SLOT_BITS));
  }

  /// Slots are used only if each prefix has its own, and there are too many to try them all.
  private void fillSlots() {
    Arrays.fill(slots, (byte) 0);
    for (byte index = 0; index < brief.length; index++) {
      slots[slotOf(brief[index].low, brief[index].high)] = index;
    }
    hasSlots =
        brief.length > 2
            && Arrays.stream(brief).map(each -> slotOf(each.low, each.high)).distinct().count()
                == brief.length;
  }

  private void addByBytes(byte[] id, int offset, int length) {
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
    brief =
        prefixes.stream()
            .filter(prefix -> prefix.length <= Brief.BYTES)
            .map(Brief::of)
            .sorted(Comparator.comparingInt(Brief::length))
            .toArray(Brief[]::new);
    fillSlots();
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
      // Not by words, since those are still of the prefixes that were just cleared.
      before.forEach(prefix -> addByBytes(prefix, 0, prefix.length));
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
