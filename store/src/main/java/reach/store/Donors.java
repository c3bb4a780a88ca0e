package reach.store;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/// The other copies of a group, when all are damaged. Replicas that took the same changes have
/// frames with the same content in their change logs and tables, though in other files.
public interface Donors {
  /// What is left to tell a damaged frame's content by.
  ///
  /// @param recorded the CRC32C that the frame gives for its content
  /// @param found the CRC32C of the content as it is, which is right if the damage is elsewhere
  record Wanted(int length, int recorded, int found) {
    /// Whether a sound frame of that length and this CRC32C is the one. Bytes that were written in
    /// the wrong place are some frame's content too. So the content as it is counts only if the
    /// recorded checksum still vouches for it, in all but one byte.
    public boolean isMetBy(int checksum) {
      int difference = recorded ^ found;
      boolean inOneByte =
          difference >>> (Integer.numberOfTrailingZeros(difference) & -8) >>> 8 == 0;
      return checksum == recorded || (checksum == found && inOneByte);
    }
  }

  /// The snapshots after one and before another.
  ///
  /// @param bytes no further frame is wanted once the contents have this many
  record Stretch(long after, long before, long bytes) {}

  /// The content of a sound frame that [is the one][Wanted#isMetBy].
  Optional<byte[]> find(Wanted wanted);

  /// For each copy, the contents of its change log's sound frames, by snapshot. Nothing shows that
  /// they are this copy's too.
  List<NavigableMap<Long, byte[]>> logged(Stretch stretch);

  /// Whether every other copy is known to be damaged or gone, so that none will serve old pins.
  boolean allAreLost();
}
