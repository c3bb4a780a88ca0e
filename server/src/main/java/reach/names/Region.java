package reach.names;

import java.lang.foreign.MemorySegment;

/// Memory outside the heap that fills from its start.
@FunctionalInterface
interface Region {
  MemorySegment memory();

  /// Makes the first `bytes` safe to use, or refuses.
  default void reserve(long bytes) {}

  /// Notes that the first `bytes` were there from the start, and must stay as they are.
  default void adopt(long bytes) {}
}
