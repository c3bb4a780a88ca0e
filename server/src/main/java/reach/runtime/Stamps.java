package reach.runtime;

/// Tells whether a file that an earlier process derived from the catalog still holds. Snapshot and
/// segment numbers alone cannot, since a cluster that is restored from old disks uses them again.
public interface Stamps {
  /// Vouches for nothing.
  Stamps NONE =
      new Stamps() {
        @Override
        public byte[] make() {
          return new byte[0];
        }

        @Override
        public boolean holds(byte[] stamp) {
          return false;
        }
      };

  /// Stands for all that this node has learned of the catalog so far. It may sync a small file, and
  /// refuses if it cannot.
  byte[] make();

  /// Whether any catalog that answers this process will have all that a stamp stands for. A "no"
  /// proves nothing.
  boolean holds(byte[] stamp);

  /// Whether a stamp that held, or that this process made, would no longer hold after a restart.
  default boolean isOutdated(byte[] stamp) {
    return false;
  }
}
