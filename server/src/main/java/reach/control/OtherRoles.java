package reach.control;

/// What a node's catalog and gateway, if it has them, tell its [NodeAgent]. Nothing may block.
@FunctionalInterface
public interface OtherRoles {
  boolean ready();

  /// Whether one of them has stopped for lack of room on the disk.
  default boolean diskIsFull() {
    return false;
  }
}
