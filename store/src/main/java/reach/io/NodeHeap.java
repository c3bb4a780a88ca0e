package reach.io;

/// What a storage node may size by its heap. Blocks on their way in and out, and each working
/// thread's buffers, take as much in a small heap as in a large one.
public final class NodeHeap {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /// A few copies of the largest blocks, the process itself, and the collector's room.
  private static final long FIXED_BYTES = 192 << 20;

  private static final long BYTES_A_CORE = 128 << 20;

  private NodeHeap() {}

  /// What caches, memtables and filters take their shares of.
  public static long sharedBytes() {
    return Math.max(HEAP_BYTES - FIXED_BYTES, HEAP_BYTES / 4);
  }

  public static int usableCores() {
    return usableCoresOf(Runtime.getRuntime().availableProcessors());
  }

  /// A small heap on a large machine has buffers for only some of its cores.
  public static int usableCoresOf(int cores) {
    return Math.clamp(HEAP_BYTES / BYTES_A_CORE, 1, cores);
  }
}
