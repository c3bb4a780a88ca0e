package reach.io;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/// The system calls of Linux that Java lacks. On other systems and processors each of them fails.
enum Linux {
  OPENAT(257, 56),
  CLOSE(3, 57),
  MINCORE(27, 232),
  IO_SETUP(206, 0),
  IO_SUBMIT(209, 2),
  IO_GETEVENTS(208, 4);

  private static final String PLATFORM =
      System.getProperty("os.name") + " " + System.getProperty("os.arch");

  static final boolean ON_X86 = PLATFORM.equals("Linux amd64");
  private static final boolean ON_ARM = PLATFORM.equals("Linux aarch64");

  @SuppressWarnings("restricted")
  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private final long x86Number;
  private final long armNumber;

  Linux(long x86Number, long armNumber) {
    this.x86Number = x86Number;
    this.armNumber = armNumber;
  }

  /// Returns -1 if it fails. A call with fewer arguments ignores the rest.
  long call(long first, long second, long third, long fourth, long fifth) {
    if (!ON_X86 && !ON_ARM) {
      return -1;
    }
    try {
      long number = ON_X86 ? x86Number : armNumber;
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth);
    } catch (Throwable e) {
      throw new IllegalStateException(this + " cannot be called", e);
    }
  }
}
