package reach.question;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/// Finds which of many texts hold each of a few words, in any case and Unicode form. For one
/// thread.
///
/// Words and texts are first normalized to NFKC. So `é` is alike as one character and as two, and
/// neither holds `e`. Case is then folded one character at a time, to lower case and then to upper,
/// with no locale. So `straße` is in `STRASSE`, and the three Greek sigmas are alike.
///
/// The texts are joined with a byte that UTF-8 never has, and searched a few hundred at a time.
/// That lets the JDK's vectorized search run over long stretches.
public final class WordSieve {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;
  private static final int STRETCH_BYTES = 1 << 14;

  private static final byte SEPARATOR = (byte) 0xFF;

  /// Normalizing makes an ID or a name at most 11 times as long, and folding three times.
  private static final int SLACK_BYTES = 1 << 14;

  /// Each character of the first plane, folded and in UTF-8, once it has been met.
  private static final AtomicReferenceArray<byte @Nullable []> FOLDED =
      new AtomicReferenceArray<>(Character.MIN_SUPPLEMENTARY_CODE_POINT);

  /// The characters of the first plane that normalizing leaves alone, unless one that is not
  /// follows.
  private static final BitSet STABLE =
      IntStream.range(0, Character.MIN_SUPPLEMENTARY_CODE_POINT)
          .filter(WordSieve::isStable)
          .collect(BitSet::new, BitSet::set, BitSet::or);

  /// Folded, with one character for each byte of their UTF-8.
  private final List<String> words;

  private final boolean normalizes;
  private final List<RoaringBitmapWriter<RoaringBitmap>> found;
  private final byte[] stretch = new byte[STRETCH_BYTES + SLACK_BYTES];
  private final IntArrayList labels = new IntArrayList();
  private final IntArrayList ends = new IntArrayList();
  private int size;

  /// @param words none is empty
  /// @param normalizes false for a snapshot from before the third [level][reach.wire.FormatLevel],
  ///   which must be searched as release 0.8.0 does
  public WordSieve(List<String> words, boolean normalizes) {
    this.normalizes = normalizes;
    this.words =
        words.stream()
            .map(word -> new String(fold(normalizes ? normalize(word) : word), ISO_8859_1))
            .toList();
    found = words.stream().map(_ -> RoaringBitmapWriter.writer().constantMemory().get()).toList();
  }

  private static String normalize(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC);
  }

  /// In the first plane, only marks and Hangul's jamo join the character before them.
  private static boolean isStable(int character) {
    int type = Character.getType(character);
    return type != Character.NON_SPACING_MARK
        && type != Character.COMBINING_SPACING_MARK
        && !Character.UnicodeBlock.HANGUL_JAMO.equals(Character.UnicodeBlock.of(character))
        && Normalizer.isNormalized(Character.toString(character), Normalizer.Form.NFKC);
  }

  /// Spares most texts the normalizer, which takes several times as long as the search.
  private static boolean isSurelyNormal(byte[] text, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text[at] < 0) {
        int length = lengthOf(text[at]);
        if (!STABLE.get(codePointAt(text, at, length))) {
          return false;
        }
        at += length - 1;
      }
    }
    return true;
  }

  /// The bytes of a character that is not ASCII, by its first.
  private static int lengthOf(byte lead) {
    return Integer.numberOfLeadingZeros(~lead) - 24;
  }

  private static int codePointAt(byte[] text, int at, int length) {
    int codePoint = text[at] & (0x7F >> length);
    for (int i = 1; i < length; i++) {
      codePoint = codePoint << 6 | (text[at + i] & 0x3F);
    }
    return codePoint;
  }

  private static byte[] fold(String text) {
    return text.toLowerCase(Locale.ROOT).toUpperCase(Locale.ROOT).getBytes(UTF_8);
  }

  /// Takes up to 256 bytes of UTF-8. Labels must ascend.
  public void offer(int label, byte[] text, int offset, int length) {
    if (isAscii(text, offset, offset + length)) {
      System.arraycopy(text, offset, stretch, size, length);
      size += length;
    } else if (normalizes && !isSurelyNormal(text, offset, offset + length)) {
      byte[] normal = normalize(new String(text, offset, length, UTF_8)).getBytes(UTF_8);
      appendFolded(normal, 0, normal.length);
    } else {
      appendFolded(text, offset, offset + length);
    }
    stretch[size++] = SEPARATOR;
    labels.add(label);
    ends.add(size);
    if (size >= STRETCH_BYTES) {
      search();
    }
  }

  /// For each word, the labels of the texts that hold it.
  public List<RoaringBitmap> finish() {
    search();
    return found.stream().map(RoaringBitmapWriter::get).toList();
  }

  private static boolean isAscii(byte[] text, int from, int to) {
    long bits = 0;
    if (to - from < Long.BYTES) {
      for (int at = from; at < to; at++) {
        bits |= text[at];
      }
    } else {
      for (int at = from; at < to; at += Long.BYTES) {
        bits |= (long) LONGS.get(text, Math.min(at, to - Long.BYTES));
      }
    }
    return (bits & HIGH_BITS) == 0;
  }

  /// Leaves ASCII for [#foldAscii].
  private void appendFolded(byte[] text, int from, int to) {
    for (int at = from; at < to; ) {
      if (text[at] >= 0) {
        stretch[size++] = text[at++];
        continue;
      }
      int length = lengthOf(text[at]);
      int codePoint = codePointAt(text, at, length);
      at += length;
      for (byte each : folded(codePoint)) {
        stretch[size++] = each;
      }
    }
  }

  private static byte[] folded(int codePoint) {
    if (codePoint >= FOLDED.length()) {
      return fold(Character.toString(codePoint));
    }
    byte[] known = FOLDED.get(codePoint);
    if (known == null) {
      known = fold(Character.toString(codePoint));
      FOLDED.set(codePoint, known);
    }
    return known;
  }

  private void search() {
    foldAscii();
    var texts = new String(stretch, 0, size, ISO_8859_1);
    for (int word = 0; word < words.size(); word++) {
      String wanted = words.get(word);
      for (int text = 0, at = texts.indexOf(wanted); at >= 0; ) {
        while (ends.getInt(text) <= at) {
          text++;
        }
        found.get(word).add(labels.getInt(text));
        at = texts.indexOf(wanted, ends.getInt(text));
      }
    }
    size = 0;
    labels.clear();
    ends.clear();
  }

  /// Turns `a` to `z` into capitals, eight bytes at a time.
  private void foldAscii() {
    for (int at = 0; at < size; at += Long.BYTES) {
      long bytes = (long) LONGS.get(stretch, at);
      long low = bytes & ~HIGH_BITS;
      long fromA = low + (0x80 - 'a') * EACH_BYTE;
      long pastZ = low + (0x7F - 'z') * EACH_BYTE;
      LONGS.set(stretch, at, bytes ^ ((fromA & ~pastZ & ~bytes & HIGH_BITS) >>> 2));
    }
  }
}
