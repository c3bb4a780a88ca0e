package reach.log;

import static reach.base.Checks.invariant;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Slot;
import reach.manifest.client.ManifestClient;
import reach.runtime.LongPoll;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Watermark;

/// A log node's cache of the newest committed blocks, which its [TailFollower] extends.
final class TailCache {
  private static final int MAX_CACHED = 4 * BlockPage.MAX_BLOCKS;

  private final Scheduler scheduler;
  private final ManifestClient manifest;
  private final List<Block> blocks = new ArrayList<>();
  private final List<Slot> slots = new ArrayList<>();
  private final Watermark published = new Watermark(0);
  private long start;
  private long newest;
  private Deadline nextRecheck;

  TailCache(Scheduler scheduler, ManifestClient manifest) {
    this.scheduler = scheduler;
    this.manifest = manifest;
    nextRecheck = scheduler.after(Duration.ZERO);
  }

  /// Holds a long poll until a block follows a snapshot, and says whether one does.
  boolean hold(long after, long wanted, Deadline deadline) {
    manifest.newest().raise(wanted);
    return LongPoll.hold(scheduler, published, after, wanted, deadline);
  }

  /// Some of the blocks that directly follow a snapshot. Call [#hold] first.
  BlockPage after(long after) {
    BlockPage page = cached(after);
    if (page.blocks().isEmpty()) {
      page = fetch(after);
    }
    if (page.after() != after || page.blocks().isEmpty()) {
      throw new Refusal(Reason.UNAVAILABLE, "the log has no block after snapshot " + after);
    }
    return page;
  }

  /// Looks up afresh the blocks after a snapshot, whose cached lists of holders may be out of date.
  /// Reads fail for many readers at once, so most calls return without asking.
  void recheck(long after) {
    if (takeRecheck()) {
      try {
        replace(fetch(after));
      } catch (Refusal _) {
        // A read that keeps failing will ask again.
      }
    }
  }

  private synchronized boolean takeRecheck() {
    boolean due = nextRecheck.passed();
    if (due) {
      nextRecheck = scheduler.after(Timing.UPKEEP_PERIOD);
    }
    return due;
  }

  private synchronized void replace(BlockPage page) {
    for (int i = 0; i < page.blocks().size(); i++) {
      int index = Slot.countThrough(slots, page.snapshotAt(i)) - 1;
      if (index >= 0 && slots.get(index).equals(page.slots().get(i))) {
        blocks.set(index, page.blocks().get(i));
      }
    }
  }

  synchronized long end() {
    return all().last();
  }

  private BlockPage all() {
    return new BlockPage(start, newest, blocks, slots);
  }

  /// The cached blocks after a snapshot, or after the newest one that is too old to be cached.
  synchronized BlockPage from(long after) {
    return cached(Math.clamp(after, start, end()));
  }

  private synchronized BlockPage cached(long after) {
    if (after < start || after > end()) {
      return new BlockPage(after, newest, List.of());
    }
    return all().from(after, BlockPage.MAX_BLOCKS).copy();
  }

  /// Takes the next blocks. After a gap, it forgets the earlier ones.
  void extend(BlockPage page) {
    append(page);
    published.raise(end());
  }

  private synchronized void append(BlockPage page) {
    long endBefore = end();
    if (page.after() > end()) {
      blocks.clear();
      slots.clear();
      start = page.after();
    }
    if (page.after() == end()) {
      blocks.addAll(page.blocks());
      slots.addAll(page.slots());
    }
    newest = Math.max(newest, page.newest());
    // Dropping many at once keeps the list from being shifted for each block.
    int surplus = blocks.size() > MAX_CACHED ? blocks.size() - MAX_CACHED * 7 / 8 : 0;
    start = surplus == 0 ? start : slots.get(surplus - 1).snapshot();
    blocks.subList(0, surplus).clear();
    slots.subList(0, surplus).clear();
    invariant(end() == endBefore || end() == page.last(), "the cached blocks are misnumbered");
  }

  private BlockPage fetch(long after) {
    return manifest.page(after, scheduler.afterStall(Timing.QUICK_TIMEOUT));
  }
}
