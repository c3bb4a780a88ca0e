package reach.catalog;

/// The state that the voters replicate. Calls never overlap.
public interface Machine {
  /// Applies one committed command. Reads no clock, disk or network, and does not throw.
  byte[] apply(byte[] command);

  /// The whole state, for a checkpoint.
  byte[] save();

  /// Replaces the whole state with a checkpoint.
  void restore(byte[] checkpoint);
}
