package reach.load.row;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HexFormat;
import reach.base.Uuids;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

/// Refuses a UUID that one pass over a load's inputs has both with dashes and without. The cluster
/// cannot tell, since it sees nothing of a replacement before the commit. Thread-safe.
public final class UuidSpellings {
  /// Of each spelling. Every later ID is still looked for among the other's.
  private static final int KEPT = 250_000;

  private final boolean isOff;
  private final LongSet dashed = new LongOpenHashSet();
  private final LongSet bare = new LongOpenHashSet();

  public UuidSpellings(ReadOptions options) {
    isOff = options.verbatimIds || options.erasing || options.mayRemove();
  }

  void add(String id) {
    boolean isDashed = id.length() == Uuids.DASHED;
    if (isOff || !(isDashed || id.length() == Uuids.BARE)) {
      return;
    }
    long high = 0;
    long low = 0;
    for (int at = 0; at < id.length(); at++) {
      char next = id.charAt(at);
      boolean wantsDash = isDashed && (at == 8 || at == 13 || at == 18 || at == 23);
      if (wantsDash ? next != '-' : !HexFormat.isHexDigit(next)) {
        return;
      }
      if (!wantsDash) {
        high = (high << 4) | (low >>> 60);
        low = (low << 4) | HexFormat.fromHexDigit(next);
      }
    }
    if (meetsTwin(HashCommon.murmurHash3(high) ^ low, isDashed)) {
      throw new BadInput(
          "the UUID %s is also written %s dashes in these files, so it would count twice; write every source in one way, or pass --verbatim-ids if both are meant"
              .formatted(BadInput.quote(id), isDashed ? "without" : "with"));
    }
  }

  private synchronized boolean meetsTwin(long key, boolean isDashed) {
    LongSet own = isDashed ? dashed : bare;
    if (own.size() < KEPT) {
      own.add(key);
    }
    return (isDashed ? bare : dashed).contains(key);
  }
}
