package reach.store;

import java.util.Optional;

/// The other copies of a group, when all are damaged. Replicas that took the same changes have
/// frames with the same content in their change logs and tables, though in other files.
public interface Donors {
  /// What is left to tell a damaged frame's content by.
  ///
  /// @param recorded the CRC32C that the frame gives for its content
  /// @param found the CRC32C of the content as it is, which is right if the damage is elsewhere
  record Wanted(int length, int recorded, int found) {}

  /// The content of a sound frame that has the length, and either checksum.
  Optional<byte[]> find(Wanted wanted);

  /// Whether every other copy is known to be damaged or gone, so that none will serve old pins.
  boolean allAreLost();
}
