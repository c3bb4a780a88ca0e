package reach.wire;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/// Says whether to use the loops that are written with the Vector API. Each has a scalar twin with
/// the same result. They are in classes named `Vector...`, which cannot be loaded without the
/// module.
public final class Simd {
  /// The API is far slower than a scalar loop wherever the optimising compiler does not turn it
  /// into single instructions. For gathers and compression that takes AVX2, which ARM's NEON does
  /// not match. See journal/vector-reads.md.
  public static final boolean ENABLED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && option("UseAVX") >= 2
          && option("MaxVectorSize") >= 32
          && option("TieredStopAtLevel") == 4;

  private Simd() {}

  /// 0 if this JVM has no such option.
  private static int option(String name) {
    try {
      var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      return Integer.parseInt(options.getVMOption(name).getValue());
    } catch (IllegalArgumentException unknown) {
      return 0;
    }
  }
}
