package reach.store.engine.mend;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import reach.base.Refusal;
import reach.store.file.FramePatcher;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.log.Outline;
import reach.store.record.RadixSort;
import reach.store.record.Records;
import reach.wire.Checksum;

/// Mends a frame that has changes on both sides of a load's pairs or an erasure. Another copy's
/// [joined parts][WholeFrames] have only their sum. So the damaged frame gives the order of its
/// entries, and its sound changes are taken from that sum to give the damaged ones.
final class SplitChanges {
  private SplitChanges() {}

  /// Content with the frame's checksum.
  static Optional<byte[]> mend(FramePatcher.Found frame, byte[] joined) {
    long snapshot = LogFormat.snapshotOf(joined);
    Outline theirs = LogFormat.outlineOf(joined);
    byte[] start = LogFormat.write(snapshot, new Outline(theirs.numbered(), List.of()));
    byte[] content = frame.content().clone();
    System.arraycopy(start, 0, content, 0, Math.min(start.length, content.length));
    List<byte[]> entries;
    try {
      entries = new ArrayList<>(LogFormat.entriesOf(content).entries());
    } catch (Refusal _) {
      return Optional.empty();
    }
    Iterator<byte[]> others = theirs.entries().iterator();
    entries.replaceAll(own -> LogFormat.isChanged(own) || !others.hasNext() ? own : others.next());
    for (int lost = 0; lost < entries.size(); lost++) {
      List<byte[]> guess = new ArrayList<>(entries);
      if (LogFormat.isChanged(guess.remove(lost))) {
        try {
          guess.add(
              lost,
              difference(joined, LogFormat.write(snapshot, new Outline(theirs.numbered(), guess))));
        } catch (RuntimeException _) {
          // The damage is in one of the other changes.
          continue;
        }
        content = LogFormat.write(snapshot, new Outline(theirs.numbered(), guess));
        if (Checksum.of(content) == frame.checksum()) {
          return Optional.of(content);
        }
      }
    }
    return Optional.empty();
  }

  /// The entry that one frame's changes lack to add up to another's.
  private static byte[] difference(byte[] all, byte[] some) {
    var signs = new Long2IntOpenHashMap();
    int gained = add(all, 1, signs) + add(some, -1, signs);
    long[] lists =
        signs
            .keySet()
            .longStream()
            .filter(pair -> signs.get(pair) != 0)
            .map(pair -> signs.get(pair) > 0 ? pair : pair | Records.REMOVAL)
            .sorted()
            .toArray();
    return new LogFormat()
        .write(new LogEntry.Changed(lists, new RadixSort().swapped(lists), gained));
  }

  /// Returns what that adds to the population.
  private static int add(byte[] content, int sign, Long2IntOpenHashMap signs) {
    int gained = 0;
    for (LogEntry entry : new LogFormat().read(content)) {
      if (entry instanceof LogEntry.Changed changed) {
        gained += sign * changed.gained();
        for (long record : changed.lists()) {
          signs.addTo(record & ~Records.REMOVAL, sign * Records.sign(record));
        }
      }
    }
    return gained;
  }
}
