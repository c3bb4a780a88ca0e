package reach.store.days;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.TreeMap;
import reach.change.Days;
import reach.store.DayDigest;
import reach.store.HouseholdNumbers;
import reach.store.record.Records;

/// Adds pairs up to a [DayDigest]. Nodes compare those, so the hash is a format.
public final class DayDigester implements DaySink {
  private final Int2LongOpenHashMap byDay = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap exposed = new Int2LongOpenHashMap();
  private long undated;
  private long hash;

  @Override
  public void accept(int segment, int household, int day) {
    accept(segment, household, day, Days.NONE);
  }

  @Override
  public void accept(int segment, int household, int day, int exposedDay) {
    byDay.addTo(Math.max(day, exposedDay), 1);
    if (exposedDay != Days.NONE) {
      exposed.addTo(exposedDay, 1);
    }
    undated += day == Days.NONE ? 1 : 0;
    long place = Records.of(segment, HouseholdNumbers.bucket(household));
    hash += HashCommon.murmurHash3(HashCommon.murmurHash3(place + 1) + day);
  }

  public DayDigest digest() {
    return new DayDigest(new TreeMap<>(byDay), new TreeMap<>(exposed), undated, hash);
  }
}
