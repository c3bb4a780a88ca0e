package reach.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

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

  private ReadAhead() {}

  /// Only advice: if the system declines it, reads are the same.
  static void turnOff(MemorySegment mapped) {
    try {
      MADVISE.invokeExact(mapped, mapped.byteSize(), MADV_RANDOM);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise cannot be called", e);
    }
  }
}
