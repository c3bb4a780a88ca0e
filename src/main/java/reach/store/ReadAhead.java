package reach.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;

/// The system reads up to megabytes around each mapped page that is missed. In a store that is far
/// larger than memory, that pushes out the pages that every question needs.
final class ReadAhead {
  private static final int MADV_RANDOM = 1;

  @SuppressWarnings("restricted")
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));

  /// The memory of the machine, or of the container that the node runs in.
  private static final long MEMORY_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

  private ReadAhead() {}

  /// Whether a file is so large that its store cannot be cached. In a store that can, reading ahead
  /// is the quickest way to warm the cache.
  static boolean isWastedOn(long fileBytes) {
    return fileBytes > MEMORY_BYTES / 8;
  }

  /// Only advice: if the system declines it, reads are the same.
  static void turnOff(MemorySegment mapped) {
    try {
      MADVISE.invokeExact(mapped, mapped.byteSize(), MADV_RANDOM);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise cannot be called", e);
    }
  }
}
