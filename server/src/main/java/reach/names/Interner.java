package reach.names;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Catalog;

/// Gets numbers for new names by appending them to the name log and reading them back.
///
/// A caller first claims the names that it will append, and waits for those that another has
/// claimed. Claims only keep the log short: a name appended twice keeps its first number. So they
/// go by hash, and a caller whose name is still missing afterwards simply goes round again.
final class Interner {
  private final Catalog catalog;
  private final NameTable table;
  private final Follower follower;
  private final Long2ObjectOpenHashMap<Claim> claims = new Long2ObjectOpenHashMap<>();

  private static final class Claim {
    final NameList names = new NameList();
    final LongArrayList hashes = new LongArrayList();
    final CountDownLatch settled = new CountDownLatch(1);
  }

  Interner(Catalog catalog, NameTable table, Follower follower) {
    this.catalog = catalog;
    this.table = table;
    this.follower = follower;
  }

  int[] intern(NameList names, Deadline deadline) throws InterruptedException {
    int[] numbers = table.findAll(names);
    while (anyMissing(numbers)) {
      deadline.check("segment names");
      var mine = new Claim();
      Set<Claim> awaited = claim(names, numbers, mine);
      try {
        append(mine.names, deadline);
      } finally {
        release(mine);
      }
      for (Claim other : awaited) {
        while (!other.settled.await(deadline.nextCheck().toNanos(), TimeUnit.NANOSECONDS)) {
          deadline.check("segment names");
        }
      }
      numbers = table.findAll(names);
    }
    return numbers;
  }

  /// Claims the missing names that are free, and returns the claims on the rest.
  private synchronized Set<Claim> claim(NameList names, int[] numbers, Claim mine) {
    Set<Claim> awaited = new HashSet<>();
    for (int at = 0; at < numbers.length; at++) {
      if (numbers[at] < 0) {
        long hash = table.hash(names, at);
        Claim owner = claims.putIfAbsent(hash, mine);
        if (owner == null) {
          mine.names.add(names, at);
          mine.hashes.add(hash);
        } else {
          awaited.add(owner);
        }
      }
    }
    return awaited;
  }

  private void append(NameList claimed, Deadline deadline) throws InterruptedException {
    int room = table.capacity() - table.size();
    // Another claim may have settled between the caller's look-up and its own claim.
    int[] numbers = table.findAll(claimed);
    var missing = new NameList();
    for (int at = 0; at < numbers.length; at++) {
      if (numbers[at] < 0) {
        missing.add(claimed, at);
      }
    }
    if (missing.size() == 0) {
      return;
    }
    if (missing.size() > room) {
      throw new Refusal(
          Reason.TOO_LARGE,
          String.format(
              Locale.ROOT,
              "a cluster holds at most %,d segments; it has %,d, and the batch adds too many",
              table.capacity(),
              table.size()));
    }
    follower.await(catalog.appendNames(NameEntry.encode(missing), deadline), deadline);
  }

  private synchronized void release(Claim claim) {
    for (int at = 0; at < claim.hashes.size(); at++) {
      claims.remove(claim.hashes.getLong(at));
    }
    claim.settled.countDown();
  }

  private static boolean anyMissing(int[] numbers) {
    int signs = 0;
    for (int number : numbers) {
      signs |= number;
    }
    return signs < 0;
  }
}
