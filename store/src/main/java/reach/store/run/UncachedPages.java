package reach.store.run;

import java.util.BitSet;
import reach.io.DirectReads;

/// Decides which of a run's pages look-ups read [past the page cache][DirectSearch]. Only speed
/// depends on it. For the thread that applies.
final class UncachedPages {
  /// The system is asked about this many pages at a time. A smaller run is left to the cache, which
  /// also bounds the open files.
  static final int STRETCH = 1024;

  /// It is asked again after so many look-ups in a stretch, which adds about 0.2 µs to each.
  private static final int LOOK_UPS_BETWEEN_CHECKS = 256;

  /// One look-up in this many goes through the cache all the same, so that busy pages get into it.
  private static final int ADMITTED_SHARE = 16;

  private final Run run;
  private final int descriptor;
  private final BitSet[] cached;
  private final int[] lookUps;

  UncachedPages(Run run) {
    this.run = run;
    descriptor = run.firsts.length < STRETCH ? -1 : DirectReads.openFile(run.file().path());
    cached = new BitSet[Math.ceilDiv(run.firsts.length, STRETCH)];
    lookUps = new int[cached.length];
  }

  /// Adds a page to a batch and returns its ticket, or -1 if it should be read from the mapping.
  int addTo(DirectReads batch, int page) {
    if (descriptor < 0) {
      return -1;
    }
    int stretch = page / STRETCH;
    if (lookUps[stretch]++ % LOOK_UPS_BETWEEN_CHECKS == 0) {
      long first = (long) stretch * STRETCH;
      long count = Math.min(STRETCH, run.firsts.length - first);
      cached[stretch] =
          DirectReads.cachedPages(
              run.pages.asSlice(first * RunFormat.PAGE, count * RunFormat.PAGE));
    }
    return cached[stretch].get(page % STRETCH) || lookUps[stretch] % ADMITTED_SHARE == 0
        ? -1
        : batch.add(descriptor, page);
  }

  void close() {
    if (descriptor >= 0) {
      DirectReads.closeFile(descriptor);
    }
  }
}
