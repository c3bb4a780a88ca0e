package reach.question;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.sketch.Arc;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// One snapshot's net change, in one group or in several.
///
/// @param parts tallies that add up to [#sums]. A solver applies them one by one, which costs less
///   than adding them up.
/// @param arc where the changed pairs are complete. None outside it is listed.
/// @param households those on the arc with a changed pair, in the order of their hashes
/// @param added for each household, the segments that it entered, ascending
/// @param removed for each household, the segments that it left, ascending
public record Step(
    long snapshot, List<Tally> parts, Arc arc, Households households, Lists added, Lists removed) {
  private static final int HEADER_BYTES = 48;
  private static final int HOUSEHOLD_BYTES = 14;
  private static final int PAIR_BYTES = 4;

  public Step {
    require(
        added.size() == households.size() && removed.size() == households.size(),
        "a step's lists do not match its households");
  }

  /// A step without pairs, which are then complete on an empty arc only.
  public static Step ofSums(long snapshot, Tally sums, Arc arc) {
    return new Builder(arc.withLength(0)).build(snapshot, sums);
  }

  /// The step of different groups together, on the shortest of their arcs.
  public static Step merge(List<Step> parts) {
    Step first = parts.getFirst();
    require(
        parts.stream()
            .allMatch(
                part -> part.snapshot == first.snapshot && part.arc.start() == first.arc.start()),
        "steps of different snapshots or arcs cannot be merged");
    Arc arc =
        first.arc.withLength(parts.stream().mapToLong(part -> part.arc.length()).min().orElse(0));
    Households all = Households.concatenate(parts.stream().map(Step::households).toList());
    int[] kept =
        Arrays.stream(all.orderOn(arc)).filter(i -> arc.holds(all.positions()[i])).toArray();
    return new Step(
        first.snapshot,
        parts.stream().flatMap(part -> part.parts.stream()).toList(),
        arc,
        all.select(kept),
        Lists.concatenate(parts.stream().map(Step::added).toList()).select(kept),
        Lists.concatenate(parts.stream().map(Step::removed).toList()).select(kept));
  }

  /// The change in the population and in each segment's size, on the whole circle. It lists every
  /// segment with a changed pair, even if the changes cancel.
  public Tally sums() {
    return parts.size() == 1 ? parts.getFirst() : Tally.sum(parts);
  }

  /// The same step in one part, for sending many times.
  public Step summed() {
    return new Step(snapshot, List.of(sums()), arc, households, added, removed);
  }

  /// One more than the highest segment with a changed pair.
  public int segmentLimit() {
    return parts.stream().mapToInt(Tally::limit).max().orElse(0);
  }

  /// About what the households and pairs take, in memory or on the wire.
  public long pairBytes() {
    return bytesBefore(households.size());
  }

  /// About what the whole step takes.
  public long bytes() {
    return HEADER_BYTES + pairBytes() + parts.stream().mapToLong(Tally::bytes).sum();
  }

  private long bytesBefore(int household) {
    return (long) HOUSEHOLD_BYTES * household
        + (long) PAIR_BYTES * (added.start(household) + removed.start(household));
  }

  /// This step on the longest start of its arc whose [#pairBytes] are at most this many.
  public Step within(long maxBytes) {
    if (pairBytes() <= maxBytes) {
      return this;
    }
    int fitting = 0;
    while (bytesBefore(fitting + 1) <= maxBytes) {
      fitting++;
    }
    return cutTo(arc.hashOf(households.positions()[fitting]));
  }

  /// This step on a start of its arc.
  public Step cutTo(long length) {
    if (length >= arc.length()) {
      return this;
    }
    Arc cut = arc.withLength(length);
    int[] kept =
        IntStream.range(0, households.size())
            .takeWhile(i -> cut.holds(households.positions()[i]))
            .toArray();
    return new Step(
        snapshot, parts, cut, households.select(kept), added.select(kept), removed.select(kept));
  }

  public void write(WireWriter out) {
    out.writeVarint(snapshot);
    sums().write(out);
    arc.write(out);
    households.write(out);
    added.write(out);
    removed.write(out);
  }

  public static Step read(WireReader in) {
    return new Step(
        in.readVarint(),
        List.of(Tally.read(in)),
        Arc.read(in),
        Households.read(in),
        Lists.read(in),
        Lists.read(in));
  }

  /// Collects one snapshot's net changes, in any order, and keeps those on an arc.
  public static final class Builder {
    private final Arc arc;
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList placements = new IntArrayList();

    /// A removal's segment is complemented.
    private final IntArrayList segments = new IntArrayList();

    public Builder(Arc arc) {
      this.arc = arc;
    }

    public void add(long position, int placement, int segment, boolean added) {
      if (arc.holds(position)) {
        positions.add(position);
        placements.add(placement);
        segments.add(added ? segment : ~segment);
      }
    }

    public Step build(long snapshot, Tally sums) {
      Households each = new Households(positions.toLongArray(), placements.toIntArray());
      IntArrayList firsts = new IntArrayList();
      int[] owners = new int[each.size()];
      for (int pair : each.orderOn(arc)) {
        if (firsts.isEmpty()
            || each.positions()[pair] != each.positions()[firsts.topInt()]
            || each.placements()[pair] != each.placements()[firsts.topInt()]) {
          firsts.add(pair);
        }
        owners[pair] = firsts.size() - 1;
      }
      return new Step(
          snapshot,
          List.of(sums),
          arc,
          each.select(firsts.toIntArray()),
          listsOf(owners, firsts.size(), 0),
          listsOf(owners, firsts.size(), -1));
    }

    /// @param sign 0 for the additions, and -1 for the removals
    private Lists listsOf(int[] owners, int households, int sign) {
      int[] keys = new int[owners.length];
      int[] values = new int[owners.length];
      int count = 0;
      for (int pair = 0; pair < owners.length; pair++) {
        keys[count] = owners[pair];
        values[count] = segments.getInt(pair) ^ sign;
        count += values[count] >= 0 ? 1 : 0;
      }
      Lists lists = Lists.grouping(households, keys, values, count);
      for (int list = 0; list < households; list++) {
        Arrays.sort(lists.entries(), lists.start(list), lists.end(list));
      }
      return lists;
    }
  }
}
