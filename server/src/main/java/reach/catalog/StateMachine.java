package reach.catalog;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/// The state that the voters replicate. Calls never overlap, apart from those that do not read it.
public interface StateMachine {
  /// Refuses a command that this build cannot read. The leader calls it before it logs a command,
  /// from any thread, so it must not read the state.
  void check(byte[] command);

  /// Whether a command never changes the state, so that the leader may apply it alone, without
  /// logging it. As with [#check], any thread may ask.
  boolean isRead(byte[] command);

  /// The size of the block that a command commits, or 0. As with [#check], any thread may ask.
  default long blockBytes(byte[] command) {
    return 0;
  }

  /// The ids of the histories that a checkpoint and some commands belong to or begin. Like
  /// [#check], it does not read the state.
  default Set<String> historiesIn(Optional<byte[]> checkpoint, List<byte[]> commands) {
    return Set.of();
  }

  /// The commands that the leader logs ahead of those that it has in hand, in the same entry. They
  /// may tell what its clock shows, however long the others were on their way. Any thread may ask,
  /// also during another call.
  default List<byte[]> preface() {
    return List.of();
  }

  /// Says which [Era] committed the commands that follow.
  default void enter(long era) {}

  /// Applies one committed command. Reads no clock, disk or network. It stops the node if it cannot
  /// read the command, since a voter that skipped one would diverge from the others.
  byte[] apply(byte[] command);

  /// Fixes the whole state for a checkpoint. Commands wait for this, so it leaves the slow work of
  /// encoding to the supplier, which may run beside any later call.
  Supplier<byte[]> capture();

  default byte[] save() {
    return capture().get();
  }

  /// Replaces the whole state with a checkpoint.
  void restore(byte[] checkpoint);
}
