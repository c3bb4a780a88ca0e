package reach.sketch;

import java.util.Arrays;
import java.util.List;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Columns or rows whose households go by their places in this sketch alone. It is never joined to
/// another of the same households, so it needs no fingerprints.
///
/// @param lists the rows, or for each segment that was asked for, its households' places
/// @param marks one for each household. A column's is its [#slice], and a row's is [#ofRow].
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Marked(Lists lists, int[] marks) implements Sketch {
  /// Any sample falls into this many random *slices*.
  public static final int SLICES = 16;

  private static final int HASH_BITS = 20;
  private static final int CAPPED = 1 << HASH_BITS;
  private static final int BLOCK_SHIFT = HASH_BITS + 1;

  /// A row's mark: its block, whether the cap left it out, and its position's low bits. Arcs go by
  /// the high bits, so these are random in any sample.
  public static int ofRow(int block, boolean capped, long position) {
    return block << BLOCK_SHIFT | (capped ? CAPPED : 0) | hash((int) position);
  }

  public static int block(int mark) {
    return mark >>> BLOCK_SHIFT;
  }

  public static boolean isCapped(int mark) {
    return (mark & CAPPED) != 0;
  }

  public static int hash(int mark) {
    return mark & (CAPPED - 1);
  }

  /// Of a position or a mark.
  public static int slice(long bits) {
    return (int) bits & (SLICES - 1);
  }

  /// Merges rows of different households.
  public static Marked mergeRows(List<Marked> parts) {
    return new Marked(
        Lists.concatenate(parts.stream().map(Marked::lists).toList()), marksOf(parts));
  }

  /// Merges the same segments' columns of different households. The result is a list of each.
  public static int[][] mergeColumns(List<Marked> parts) {
    int[] next = new int[parts.getFirst().lists.size()];
    for (Marked part : parts) {
      Arrays.setAll(next, place -> next[place] + part.lists.length(place));
    }
    int[][] columns = new int[next.length][];
    Arrays.setAll(columns, place -> new int[next[place]]);
    Arrays.fill(next, 0);
    int offset = 0;
    for (Marked part : parts) {
      part.appendTo(columns, offset, next);
      offset += part.marks.length;
    }
    return columns;
  }

  /// The same, as one sketch.
  public static Marked joinColumns(List<Marked> parts) {
    int[] lengths = new int[parts.getFirst().lists.size()];
    for (Marked part : parts) {
      Arrays.setAll(lengths, place -> lengths[place] + part.lists.length(place));
    }
    Lists all = Lists.ofLengths(lengths);
    int[] next = all.starts().clone();
    int offset = 0;
    for (Marked part : parts) {
      part.appendTo(all.entries(), offset, next);
      offset += part.marks.length;
    }
    return new Marked(all, marksOf(parts));
  }

  private void appendTo(int[] columns, int offset, int[] next) {
    int[] entries = lists.entries();
    for (int place = 0; place < lists.size(); place++) {
      int at = next[place];
      for (int i = lists.start(place), end = lists.end(place); i < end; i++) {
        columns[at++] = entries[i] + offset;
      }
      next[place] = at;
    }
  }

  private void appendTo(int[][] columns, int offset, int[] next) {
    int[] entries = lists.entries();
    for (int place = 0; place < columns.length; place++) {
      int[] column = columns[place];
      int at = next[place];
      for (int i = lists.start(place), end = lists.end(place); i < end; i++) {
        column[at++] = entries[i] + offset;
      }
      next[place] = at;
    }
  }

  public static int[] marksOf(List<Marked> parts) {
    return parts.stream().flatMapToInt(part -> Arrays.stream(part.marks)).toArray();
  }

  @Override
  public long weight() {
    return Sketch.weightOf(lists.entries().length, marks.length);
  }

  void writeParts(WireWriter out) {
    lists.write(out);
    out.writePacked(marks, marks.length);
  }

  static Marked readParts(WireReader in) {
    return new Marked(Lists.read(in), in.readPacked());
  }
}
