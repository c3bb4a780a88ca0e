package reach.store;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.details.DetailMender;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The other copies of a group, when all are damaged. Replicas that took the same changes have
/// frames with the same content in their change logs and tables, though in other files.
public interface Donors {
  /// What is left to tell a damaged frame's content by.
  ///
  /// @param recorded the CRC32C that the frame gives for its content
  /// @param found the CRC32C of the content as it is, which is right if the damage is elsewhere
  record Wanted(int length, int recorded, int found) {
    /// Whether a sound frame of that length and this CRC32C is the one. Bytes that were written in
    /// the wrong place are some frame's content too. So the content as it is counts only if the
    /// recorded checksum still vouches for it, in all but one byte.
    public boolean isMetBy(int checksum) {
      int difference = recorded ^ found;
      boolean inOneByte =
          difference >>> (Integer.numberOfTrailingZeros(difference) & -8) >>> 8 == 0;
      return checksum == recorded || (checksum == found && inOneByte);
    }
  }

  /// The snapshots after one and before another.
  ///
  /// @param bytes no further frame is wanted once the contents have this many
  record Stretch(long after, long before, long bytes) {}

  /// The pairs of some segments with the households of some [buckets][HouseholdNumbers].
  record Region(int firstSegment, int lastSegment, int firstBucket, int lastBucket) {
    /// None, if it has one segment and one bucket.
    public List<Region> halves() {
      if (firstBucket < lastBucket) {
        int middle = (firstBucket + lastBucket) >>> 1;
        return List.of(
            new Region(firstSegment, lastSegment, firstBucket, middle),
            new Region(firstSegment, lastSegment, middle + 1, lastBucket));
      }
      int middle = (firstSegment + lastSegment) >>> 1;
      return firstSegment == lastSegment
          ? List.of()
          : List.of(
              new Region(firstSegment, middle, firstBucket, lastBucket),
              new Region(middle + 1, lastSegment, firstBucket, lastBucket));
    }
  }

  /// A region that is wanted at any snapshot from `oldest` to `newest`.
  ///
  /// @param era see [Store#era]. In another, those numbers may name other data.
  /// @param mostPairs holds only for a region that has halves
  record Lost(long era, long oldest, long newest, Region region, int mostPairs) {}

  /// What a copy is certain that a region had at a snapshot: a household and a segment for each
  /// pair.
  ///
  /// @param tooMany whether none is given, and each half must be asked for
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Pairs(long snapshot, boolean tooMany, Households households, int[] segments) {
    public byte[] toBytes() {
      var out = new WireWriter();
      out.writeVarint(snapshot);
      out.writeBoolean(tooMany);
      households.write(out);
      out.writeInts(segments);
      return out.toBytes();
    }

    public static Pairs fromBytes(byte[] bytes) {
      var in = new WireReader(bytes);
      return new Pairs(in.readVarint(), in.readBoolean(), Households.read(in), in.readInts());
    }
  }

  /// Pairs whose days at a snapshot are wanted: a household and a segment for each.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record WantedDays(long era, long snapshot, Households households, int[] segments) {}

  /// @param oldest the first snapshot that the copy can read
  /// @param days for each pair that was asked for, its [day][reach.change.Days] or [#UNKNOWN]
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record GivenDays(long oldest, int[] days) {
    /// Below every day.
    public static final int UNKNOWN = -1;
  }

  /// The households of the buckets in `[first, end)` that had come by a snapshot.
  record Buckets(int first, int end, long through) {
    public boolean has(int bucket) {
      return bucket >= first && bucket < end;
    }
  }

  /// @param place how many households were erased before it
  /// @param certain whether only sound frames tell of it
  record Erasure(int place, Household household, boolean certain) {}

  /// Some buckets' households as a copy can still read them.
  ///
  /// @param numbers that copy's number for each, which may be a guess
  /// @param sound for each, whether a sound frame lists it
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Roster(
      Households households, int[] numbers, List<Boolean> sound, List<Erasure> erasures) {}

  /// What an open load has for a day, at the snapshot `atLeast` or a later one.
  ///
  /// @param from the lowest record of a segment and bucket
  record WantedLoad(long era, long atLeast, long load, int day, long from, int mostPairs) {}

  /// All that a copy has staged from there on, and below the record `until`.
  ///
  /// @param declared the segments that the load replaces even if it gives them no pair
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Staged(long until, int[] declared, Pairs pairs) {}

  /// The content of a sound frame that [is the one][Wanted#isMetBy].
  Optional<byte[]> find(Wanted wanted);

  /// From each copy that has a damaged frame with that length and recorded checksum, its content.
  List<byte[]> findDamaged(Wanted wanted);

  /// For each copy, the contents of its change log's sound frames, by snapshot. Nothing shows that
  /// they are this copy's too.
  List<NavigableMap<Long, byte[]>> logged(Stretch stretch);

  /// For each copy, the contents of the sound frames that begin a log, in order, as each part of a
  /// snapshot does. A copy gives none if they have more than the stretch's bytes.
  List<List<byte[]>> parts(Stretch stretch);

  /// For each copy, the [outline][reach.store.log.Outline] of its frames of a snapshot, as the
  /// content of one frame. Nothing shows that it is this copy's too.
  ///
  /// @param damagedToo whether frames count that fail their checksums
  List<byte[]> outlines(long snapshot, boolean damagedToo);

  /// From each copy of that era.
  List<GivenDays> days(WantedDays lost);

  /// From each copy that can read such a snapshot.
  List<Pairs> pairs(Lost lost);

  /// What each copy [lends][DetailMender#lend], of those that have flushed these snapshots.
  List<byte[]> details(DetailMender.Wanted wanted);

  /// From each copy of that era in which the load is open.
  List<Staged> staged(WantedLoad lost);

  /// For each copy, those that it can still read, in the order of their numbers. Some may be wrong.
  List<Households> households(Buckets wanted);

  /// From each copy of that era.
  List<Roster> rosters(long era, Buckets wanted);

  /// As [#pairs], also from copies with damaged tables. So their households may be wrong.
  List<Pairs> guessedPairs(Lost lost);

  /// Whether any copy's tables or change logs list a household.
  boolean know(Household household);

  /// Whether every other copy is known to be damaged or gone, so that none will serve old pins.
  boolean allAreLost();
}
