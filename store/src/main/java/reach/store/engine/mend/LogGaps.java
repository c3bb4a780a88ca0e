package reach.store.engine.mend;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import reach.base.Refusal;
import reach.store.Donors;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.file.Disk;
import reach.store.file.FramePatcher;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.log.LogFormat;
import reach.wire.Checksum;

/// Fills the stretches of a log that have no sound frame, with other copies' frames of the same
/// snapshots. Those may number households otherwise, so nothing is written unless the whole log
/// then has its [digest][Generation#digest].
final class LogGaps {
  /// As [Donors#logged].
  interface Offers {
    List<NavigableMap<Long, byte[]>> of(Donors.Stretch stretch);
  }

  private sealed interface Piece {}

  private record Sound(int checksum) implements Piece {}

  /// @param offers for each copy that was asked
  private record Gap(long from, long bytes, List<NavigableMap<Long, byte[]>> offers)
      implements Piece {
    /// The offer of one copy, and the others' frames of the snapshots that it lacks.
    List<byte[]> preferring(int copy) {
      var frames = new TreeMap<Long, byte[]>();
      for (int i = 0; i < offers.size(); i++) {
        offers.get((copy + i) % offers.size()).forEach(frames::putIfAbsent);
      }
      return List.copyOf(frames.values());
    }
  }

  private final Generation generation;
  private final Offers donors;
  private final List<Piece> pieces = new ArrayList<>();
  private long end;
  private long snapshot;
  private int copies;

  private LogGaps(Generation generation, Offers donors) {
    this.generation = generation;
    this.donors = donors;
    snapshot = generation.first() - 1;
  }

  /// Leaves the log as it is, if that cannot be done.
  static void fill(Generation generation, Folder folder, Offers donors) throws IOException {
    if (generation.digest() == 0) {
      return;
    }
    var gaps = new LogGaps(generation, donors);
    gaps.survey();
    for (int copy = 0; copy < gaps.copies; copy++) {
      if (gaps.fits(copy)) {
        gaps.write(copy, folder.disk());
        folder.disk().syncFolder(folder.path());
        return;
      }
    }
  }

  /// Adds a log's sound frames of a stretch to others, and keeps just the first that are wanted.
  static void offer(StoreFile log, Donors.Stretch stretch, NavigableMap<Long, byte[]> frames)
      throws IOException {
    long[] held = {frames.values().stream().mapToLong(content -> content.length).sum()};
    try (var file = FramePatcher.open(log, Long.MAX_VALUE)) {
      file.forEachSound(
          head -> isIn(stretch, head),
          (content, _) -> {
            if (frames.putIfAbsent(LogFormat.snapshotOf(content), content) == null) {
              held[0] += content.length;
            }
            while (held[0] - frames.lastEntry().getValue().length >= Math.max(1, stretch.bytes())) {
              held[0] -= frames.pollLastEntry().getValue().length;
            }
          });
    }
  }

  static boolean isIn(Donors.Stretch stretch, byte[] head) {
    try {
      long snapshot = LogFormat.snapshotOf(head);
      return snapshot > stretch.after() && snapshot < stretch.before();
    } catch (Refusal _) {
      return false;
    }
  }

  private void survey() throws IOException {
    StoreFile file = generation.log().file();
    if (Files.exists(file.path())) {
      try (var frames = FramePatcher.open(file, generation.logBytes())) {
        frames.forEachSound(
            _ -> true,
            (content, at) -> {
              askUpTo(at, LogFormat.snapshotOf(content));
              pieces.add(new Sound(Checksum.of(content)));
              end = at + Frames.OVERHEAD + content.length;
            });
      }
    }
    askUpTo(generation.logBytes(), generation.last() + 1);
  }

  private void askUpTo(long offset, long next) {
    if (offset > end) {
      var offers = donors.of(new Donors.Stretch(snapshot, next, offset - end));
      pieces.add(new Gap(end, offset - end, offers));
      copies = Math.max(copies, offers.size());
    }
    snapshot = next;
  }

  private boolean fits(int copy) {
    long digest = 0;
    for (Piece piece : pieces) {
      switch (piece) {
        case Sound sound -> digest = Generation.digest(digest, sound.checksum);
        case Gap gap -> {
          long bytes = 0;
          for (byte[] content : gap.preferring(copy)) {
            digest = Generation.digest(digest, content);
            bytes += Frames.OVERHEAD + content.length;
          }
          if (bytes != gap.bytes) {
            return false;
          }
        }
      }
    }
    return digest == generation.digest();
  }

  private void write(int copy, Disk disk) throws IOException {
    StoreFile file = generation.log().file();
    for (Piece piece : pieces) {
      if (piece instanceof Gap gap) {
        try (Disk.Output out = disk.open(file.path(), gap.from)) {
          long at = gap.from;
          for (byte[] content : gap.preferring(copy)) {
            byte[] frame = Frames.frame(file, at, content);
            out.write(frame, frame.length);
            at += frame.length;
          }
          out.sync();
        }
      }
    }
  }
}
