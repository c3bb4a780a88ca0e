package reach.store;

/// How many cores a node's stores may keep busy. Each thread that reads or merges has buffers that
/// do not shrink with the heap, so a small heap on a large machine uses only some.
public final class Cores {
  private static final long HEAP_BYTES_EACH = 128 << 20;

  private Cores() {}

  public static int usable() {
    return usableOf(Runtime.getRuntime().availableProcessors());
  }

  public static int usableOf(int cores) {
    return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH, 1, cores);
  }
}
