package reach.store.engine.mend;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.store.Donors;
import reach.store.engine.state.Index;
import reach.store.file.FramePatcher;
import reach.store.file.StoreFile;
import reach.wire.Checksum;

/// Looks for a sign that damage has taken a checksum of the tables. Without one, a frame that fails
/// its checksum though all copies agree on its content may be damaged alike in all.
final class LostChecksum {
  private static final int MOST_FLIPPED_BITS = 4;

  private final List<byte[]> endings = new ArrayList<>();
  private boolean found;

  /// Notes a part of the mended tables. Every frame ended with one.
  void notePart(byte[] part) {
    endings.add(Arrays.copyOfRange(part, Math.max(0, part.length - Integer.BYTES), part.length));
  }

  boolean showsIn(Index.SavedTables saved, Donors donors) throws IOException {
    found = saved.file().path().toFile().length() < saved.bytes();
    LeftTables.forEachFrame(
        saved.file(),
        saved.bytes(),
        frame -> found = found || (!frame.isSound() && showsIn(frame, saved.file(), donors)));
    return found;
  }

  private boolean showsIn(FramePatcher.Found frame, StoreFile file, Donors donors) {
    byte[] content = frame.content();
    int actual = Checksum.of(content);
    return endings.stream().noneMatch(ending -> endsWith(content, ending))
        || LeftTables.isFill(frame.checksum() ^ file.tie(frame.offset()))
        || isSlight(frame.checksum() ^ actual)
        || (isElsewhere(content, actual, donors)
            && !isElsewhere(content, frame.checksum(), donors));
  }

  private static boolean endsWith(byte[] content, byte[] ending) {
    int from = Math.max(0, content.length - ending.length);
    return Arrays.equals(content, from, content.length, ending, 0, ending.length);
  }

  /// Damaged content gives so small a difference about once in 10,000 times.
  private static boolean isSlight(int difference) {
    return Integer.bitCount(difference) <= MOST_FLIPPED_BITS
        || IntStream.of(0, 8, 16, 24).filter(at -> (byte) (difference >> at) == 0).count() >= 2;
  }

  private static boolean isElsewhere(byte[] content, int checksum, Donors donors) {
    return !donors.findDamaged(new Donors.Wanted(content.length, checksum, checksum)).isEmpty();
  }
}
