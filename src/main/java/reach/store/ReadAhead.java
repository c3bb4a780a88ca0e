package reach.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/// The system reads up to megabytes around each mapped page that is missed. In a store that is far
/// larger than memory, that pushes out the pages that every question needs.
final class ReadAhead {
  /// The memory of the machine, or of the container that the node runs in.
  private static final long MEMORY_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

  private ReadAhead() {}

  /// Whether a file is so large that its store cannot be cached. In a store that can, reading ahead
  /// is the quickest way to warm the cache.
  static boolean isWastedOn(long fileBytes) {
    return fileBytes > MEMORY_BYTES / 8;
  }
}
