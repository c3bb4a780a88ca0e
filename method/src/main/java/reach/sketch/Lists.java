package reach.sketch;

import static reach.base.Checks.require;

import java.util.Arrays;
import java.util.List;
import reach.wire.Gaps;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Many lists of non-negative ints in one array (compressed sparse rows). List `i` is the `entries`
/// from `starts[i]` up to `starts[i + 1]`.
///
/// On the wire it is three packed arrays: the lengths, the entries, and the first entry of each
/// list that has one. If every list ascends, the entries may be `entry - previous - 1`, with 0 for
/// a first one. Otherwise the third array is empty.
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Lists(int[] starts, int[] entries) {
  /// Shorter lists gain less from gaps than their first entries cost.
  private static final int MIN_MEAN_FOR_GAPS = 4;

  private static final int GAPS_AT_ONCE = 64 * WireWriter.PACKED_BLOCK;

  /// Puts each of the first `count` values in the list that its key names, keeping their order.
  public static Lists grouping(int lists, int[] keys, int[] values, int count) {
    int[] starts = new int[lists + 1];
    for (int i = 0; i < count; i++) {
      starts[keys[i] + 1]++;
    }
    accumulate(starts);
    int[] next = starts.clone();
    int[] entries = new int[count];
    for (int i = 0; i < count; i++) {
      entries[next[keys[i]]++] = values[i];
    }
    return new Lists(starts, entries);
  }

  /// Lists of these lengths, for the caller to fill.
  public static Lists ofLengths(int[] lengths) {
    int[] starts = startsOf(lengths);
    return new Lists(starts, new int[starts[lengths.length]]);
  }

  public static Lists of(int[][] lists) {
    int[] starts = new int[lists.length + 1];
    for (int i = 0; i < lists.length; i++) {
      starts[i + 1] = starts[i] + lists[i].length;
    }
    Lists all = new Lists(starts, new int[starts[lists.length]]);
    for (int i = 0; i < lists.length; i++) {
      System.arraycopy(lists[i], 0, all.entries, all.start(i), lists[i].length);
    }
    return all;
  }

  public int[][] toArrays() {
    int[][] arrays = new int[size()][];
    for (int list = 0; list < arrays.length; list++) {
      arrays[list] = Arrays.copyOfRange(entries, start(list), end(list));
    }
    return arrays;
  }

  /// The parts' lists, one part after another.
  public static Lists concatenate(List<Lists> parts) {
    int[] starts = new int[parts.stream().mapToInt(Lists::size).sum() + 1];
    int[] entries = new int[parts.stream().mapToInt(part -> part.entries.length).sum()];
    int list = 0;
    for (Lists part : parts) {
      int offset = starts[list];
      System.arraycopy(part.entries, 0, entries, offset, part.entries.length);
      for (int i = 0; i < part.size(); i++) {
        starts[++list] = offset + part.end(i);
      }
    }
    return new Lists(starts, entries);
  }

  /// The same, but each list moves to the place that is given for it. Reading them in turn and
  /// writing them apart is several times quicker than the reverse, if they are short.
  public static Lists placed(List<Lists> parts, int[] places) {
    int[] lengths = new int[places.length];
    int next = 0;
    for (Lists part : parts) {
      for (int list = 0; list < part.size(); list++) {
        lengths[places[next++]] = part.length(list);
      }
    }
    Lists all = ofLengths(lengths);
    int[] targets = new int[places.length];
    for (int list = 0; list < targets.length; list++) {
      targets[list] = all.start(places[list]);
    }
    next = 0;
    for (Lists part : parts) {
      for (int list = 0; list < part.size(); list++) {
        System.arraycopy(
            part.entries, part.start(list), all.entries, targets[next++], part.length(list));
      }
    }
    return all;
  }

  private static int[] startsOf(int[] lengths) {
    int[] starts = new int[lengths.length + 1];
    System.arraycopy(lengths, 0, starts, 1, lengths.length);
    accumulate(starts);
    return starts;
  }

  private static void accumulate(int[] values) {
    for (int i = 1; i < values.length; i++) {
      values[i] += values[i - 1];
    }
  }

  public int size() {
    return starts.length - 1;
  }

  public int start(int list) {
    return starts[list];
  }

  public int end(int list) {
    return starts[list + 1];
  }

  public int length(int list) {
    return end(list) - start(list);
  }

  /// For each value below `values`, the lists that hold it.
  public Lists transposed(int values) {
    int[] next = new int[values + 1];
    for (int entry : entries) {
      next[entry + 1]++;
    }
    accumulate(next);
    Lists holders = new Lists(next.clone(), new int[entries.length]);
    for (int list = 0; list < size(); list++) {
      for (int i = start(list), end = end(list); i < end; i++) {
        holders.entries[next[entries[i]]++] = list;
      }
    }
    return holders;
  }

  public void write(WireWriter out) {
    int[] lengths = new int[size()];
    int[] firsts = new int[size()];
    int filled = 0;
    for (int list = 0; list < lengths.length; list++) {
      lengths[list] = length(list);
      if (lengths[list] > 0) {
        firsts[filled++] = entries[start(list)];
      }
    }
    out.writePacked(lengths, lengths.length);
    int before = out.size();
    boolean asGaps = entries.length >= MIN_MEAN_FOR_GAPS * (long) filled && writeGaps(out);
    if (!asGaps) {
      out.truncate(before);
      out.writePacked(entries, entries.length);
    }
    out.writePacked(firsts, asGaps ? filled : 0);
  }

  /// Works in parts that stay in the processor's cache. It gives up, and returns false, at a list
  /// that does not ascend.
  private boolean writeGaps(WireWriter out) {
    out.writeVarint(entries.length);
    int[] gaps = new int[Math.min(entries.length, GAPS_AT_ONCE)];
    for (int from = 0, list = 0; from < entries.length; from += gaps.length) {
      int count = Math.min(gaps.length, entries.length - from);
      int skipped = from == 0 ? 1 : 0;
      Gaps.between(entries, from + skipped, count - skipped, gaps, skipped);
      for (; start(list) < from + count; list++) {
        gaps[start(list) - from] = 0;
      }
      if (!out.writePackedPart(gaps, count)) {
        return false;
      }
    }
    return true;
  }

  public static Lists read(WireReader in) {
    int[] lengths = in.readPacked();
    int[] entries = in.readPacked();
    int[] firsts = in.readPacked();
    long total = 0;
    int filled = 0;
    for (int length : lengths) {
      total += length;
      filled += Integer.signum(length);
    }
    require(total == entries.length, "the lists' lengths do not add up to their entries");
    Lists lists = new Lists(startsOf(lengths), entries);
    if (firsts.length > 0) {
      require(firsts.length == filled, "each list needs a first entry");
      lists.addUpGaps(firsts);
    }
    return lists;
  }

  private void addUpGaps(int[] firsts) {
    for (int list = 0, filled = 0; filled < firsts.length; list++) {
      int end = end(list);
      if (start(list) < end) {
        long entry = firsts[filled++] - 1L;
        for (int i = start(list); i < end; i++) {
          entry += entries[i] + 1L;
          entries[i] = (int) entry;
        }
        require(entry <= Integer.MAX_VALUE, "a list has an impossible entry");
      }
    }
  }
}
