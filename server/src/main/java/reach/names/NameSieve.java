package reach.names;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import reach.base.Deadline;
import reach.runtime.Coalescer;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Joins entries on their way to the name log, and leaves out the names that it has lately passed
/// on. Gateways that load at once meet the same new names, and every one of them would otherwise
/// have to read all the others' repeats.
///
/// Names are remembered by hash. One that is wrongly left out is sent again by its [Interner], and
/// gets through once the sieve has forgotten the other.
public final class NameSieve {
  private static final int NAMES_PER_PERIOD = 3_000_000;
  private static final Duration PERIOD = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private final ToLongBiFunction<byte[], Deadline> append;
  private final Coalescer<byte[], Long> entries;
  private final Hasher64 hasher;

  // Only the coalescer's thread uses these.
  private LongOpenHashSet young = new LongOpenHashSet();
  private LongOpenHashSet old = new LongOpenHashSet();
  private Deadline youngUntil;
  private long logLength;

  /// @param append commits an entry, and returns a length of the log that includes its names
  public NameSieve(
      Scheduler scheduler, Supplier<Duration> spacing, ToLongBiFunction<byte[], Deadline> append) {
    this.scheduler = scheduler;
    this.append = append;
    hasher = Hashing.komihash5_0(scheduler.randomLong());
    entries = new Coalescer<>(scheduler, "the name log", spacing, this::sift);
    youngUntil = scheduler.after(PERIOD);
  }

  /// Returns a length of the name log that includes the entry's names.
  public long append(byte[] entry, Deadline deadline) {
    return entries.get(entry, entry.length, deadline);
  }

  private List<Long> sift(List<byte[]> waiting) {
    if (young.size() >= NAMES_PER_PERIOD || youngUntil.passed()) {
      old = young;
      young = new LongOpenHashSet();
      youngUntil = scheduler.after(PERIOD);
    }
    var fresh = new NameList();
    var hashes = new LongOpenHashSet();
    for (byte[] entry : waiting) {
      NameList names = NameEntry.decode(entry);
      for (int at = 0; at < names.size(); at++) {
        long hash = hasher.hashBytesToLong(names.bytes(), names.start(at), names.length(at));
        if (!young.contains(hash) && !old.contains(hash) && hashes.add(hash)) {
          fresh.add(names, at);
          if (fresh.full()) {
            passOn(fresh, hashes);
          }
        }
      }
    }
    if (fresh.size() > 0) {
      passOn(fresh, hashes);
    }
    return Collections.nCopies(waiting.size(), logLength);
  }

  private void passOn(NameList fresh, LongOpenHashSet hashes) {
    long length =
        append.applyAsLong(NameEntry.encode(fresh), scheduler.afterStall(Timing.LONG_TIMEOUT));
    logLength = Math.max(logLength, length);
    young.addAll(hashes);
    fresh.clear();
    hashes.clear();
  }
}
