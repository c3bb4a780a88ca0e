package reach.change;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.sketch.Arc;
import reach.sketch.Households;

/// One record of a slice. A store applies a snapshot's records in order, and all or none of them.
///
/// [Pairs] and [Erase] go to their households' groups, and [Describe] to its segments'. The others
/// are in a block's shared part, which every group reads before its own slice.
///
/// A *load* is a replacement of whole segments that takes many snapshots to send. The catalog
/// commits no record of a load after its [Commit] or [Abandon], and neither shares a snapshot with
/// another record of that load. Either may name a load of which a store has seen nothing.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public sealed interface Change {
  /// Pairs to add or remove, in the order of their rows. A household or a pair may recur, and the
  /// last row for a pair wins.
  ///
  /// @param load [#LIVE], or the load under which these pairs wait unseen. A load only adds.
  /// @param starts household `i` has the `entries` from `starts[i]` up to `starts[i + 1]`
  /// @param entries a segment's number to add the pair, or its complement (`~`) to remove it
  /// @param day an added pair keeps the greatest [day][Days] that it has had since it came. It is
  ///   `NONE` for live pairs of segments that do not expire, and for a load's that are to take the
  ///   day of its [Commit].
  record Pairs(long load, Households households, int[] starts, int[] entries, int day)
      implements Change {
    /// In place of a load's ID: the pairs take effect at once.
    public static final long LIVE = 0;

    public static final Pairs NONE = new Pairs(LIVE, Households.NONE, new int[1], new int[0]);

    public Pairs {
      require(
          starts.length == households.size() + 1 && starts[households.size()] == entries.length,
          "the households' counts do not add up to their pairs");
    }

    /// With no day.
    public Pairs(long load, Households households, int[] starts, int[] entries) {
      this(load, households, starts, entries, Days.NONE);
    }

    public boolean hasAny(RoaringBitmap segments) {
      return IntStream.range(0, entries.length)
          .anyMatch(entry -> segments.contains(segment(entry)));
    }

    /// With only some of the entries, and the households that have those.
    public Pairs select(BitSet chosen) {
      if (chosen.cardinality() == entries.length) {
        return this;
      }
      var places = new IntArrayList();
      var ownStarts = new IntArrayList();
      int[] own = chosen.stream().toArray();
      for (int at = 0, next = 0; at < own.length; at++) {
        if (own[at] >= starts[next]) {
          while (own[at] >= starts[next]) {
            next++;
          }
          places.add(next - 1);
          ownStarts.add(at);
        }
        own[at] = entries[own[at]];
      }
      ownStarts.add(own.length);
      return new Pairs(
          load, households.select(places.toIntArray()), ownStarts.toIntArray(), own, day);
    }

    public Pairs on(int newDay) {
      return new Pairs(load, households, starts, entries, newDay);
    }

    public int segment(int entry) {
      return removes(entry) ? ~entries[entry] : entries[entry];
    }

    public boolean removes(int entry) {
      return entries[entry] < 0;
    }
  }

  /// Removes every pair of these households, in open loads too, and drops any that come later.
  record Erase(Households households) implements Change {}

  /// Adds segments to those that a load replaces, so that a group which gets no pair for one of
  /// them still empties it. A segment may be declared many times.
  ///
  /// @param segments ascending
  record Declare(long load, int[] segments) implements Change {}

  /// Makes each declared segment hold exactly the load's households, and ends the load.
  ///
  /// @param day of the load's pairs that have none
  /// @param expiring the segments that take the days. Those of other pairs are dropped.
  record Commit(long load, int day, RoaringBitmap expiring) implements Change {
    /// For a load none of whose segments expires.
    public Commit(long load) {
      this(load, Days.NONE, new RoaringBitmap());
    }
  }

  /// Gives every live pair of these segments one day, whatever it had. `NONE` takes the days away.
  record Redate(int day, RoaringBitmap segments) implements Change {}

  /// Removes the live pairs of these segments that are `days` old or more, and dates today those
  /// that have no day.
  ///
  /// @param recovers whether a pair with no day first gets the latest that any change has named for
  ///   it. Release 0.7.0 hid reverted pairs' days, and its sweeps, which logs replay, do not.
  /// @param arc the households that it touches, which do not pass the circle's end. It is all of
  ///   them below format level 9.
  record Expire(int today, int days, RoaringBitmap segments, boolean recovers, Arc arc)
      implements Change {
    public Expire {
      require(arc.start() + arc.length() <= Arc.CIRCLE, "a sweep's arc passes the circle's end");
    }

    public Expire(int today, int days, RoaringBitmap segments, boolean recovers) {
      this(today, days, segments, recovers, Arc.ALL);
    }

    public Expire(int today, int days, RoaringBitmap segments) {
      this(today, days, segments, /* recovers= */ true);
    }

    public Expire within(Arc part) {
      return new Expire(today, days, segments, /* recovers= */ true, part);
    }
  }

  /// Drops a load's pairs, and ends it.
  record Abandon(long load) implements Change {}

  /// Sets one detail of some segments, or clears it where the value is empty. A snapshot has at
  /// most one of these for each detail.
  record Describe(DetailColumn column) implements Change {}

  /// Removes every live pair of these segments. Open loads keep theirs.
  record Delete(RoaringBitmap listed) implements Change {
    public Delete(int[] segments) {
      this(RoaringBitmap.bitmapOfUnordered(segments));
    }

    /// Ascending. There can be as many as a cluster has names.
    public int[] segments() {
      return listed.toArray();
    }
  }
}
