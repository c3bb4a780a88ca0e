package reach.store.days;

import it.unimi.dsi.fastutil.HashCommon;
import reach.change.Days;
import reach.store.DayDigest;
import reach.store.HouseholdNumbers;
import reach.store.record.Records;

/// Adds pairs up to a [DayDigest]. Nodes compare those, so the hash is a format.
public final class DayDigester implements DaySink {
  private long pairs;
  private long undated;
  private long days;
  private long hash;

  @Override
  public void accept(int segment, int household, int day) {
    pairs++;
    undated += day == Days.NONE ? 1 : 0;
    days += day;
    long place = Records.of(segment, HouseholdNumbers.bucket(household));
    hash += HashCommon.murmurHash3(HashCommon.murmurHash3(place) + day);
  }

  public DayDigest digest() {
    return new DayDigest(pairs, undated, days, hash);
  }
}
