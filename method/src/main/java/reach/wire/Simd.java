package reach.wire;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/// Says whether to use the loops that are written with the Vector API. Each has a scalar twin with
/// the same result. They are in classes named `Vector...`, which cannot be loaded without the
/// module.
public final class Simd {
  private static final String MODULE = "jdk.incubator.vector";

  /// The API is far slower than a scalar loop wherever the optimising compiler does not turn it
  /// into single instructions. For gathers and compression that takes AVX2, which ARM's NEON does
  /// not match. See journal/vector-reads.md.
  ///
  /// With one or two cores, the loops that wait for the compiler take the time that it needs, and a
  /// busy node stops answering. See journal/bugs/one-core-nodes-fall-silent.md.
  public static final boolean ENABLED =
      Runtime.getRuntime().availableProcessors() > 2
          && option("UseAVX") >= 2
          && option("MaxVectorSize") >= 32
          && option("TieredStopAtLevel") == 4
          && (ModuleLayer.boot().findModule(MODULE).isPresent() || loadModule());

  private Simd() {}

  /// The same for the JVM's whole life.
  public static boolean inUse() {
    return ENABLED;
  }

  /// A JVM that starts with an incubating module cannot use the linked classes of its ahead-of-time
  /// cache. So a node adds the module now, as the JDK adds its agents' modules. Other commands are
  /// not given the access that this takes. See journal/cold-jvms.md.
  private static boolean loadModule() {
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, MODULE);
      return true;
    } catch (ReflectiveOperationException unable) {
      return false;
    }
  }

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
