package reach.ops.deploy;

import java.util.ArrayList;
import java.util.List;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.blueprint.Blueprint;

/// Writes `jvm.options`, which keeps a node within 4 GiB. Stores and the dictionary are mapped from
/// files, so half of that is left to the page cache.
public final class JvmOptions {
  public static final String NAME = "jvm.options";

  /// G1 gives new objects most of the free heap and leaves large arrays in place, so it pauses a
  /// busy gateway half as much. The settings make it grow the heap as readily as the parallel
  /// collector does, and keep it. See journal/ingest-cost.md.
  private static final List<String> GROWING_G1 =
      List.of("-XX:+UseG1GC", "-XX:GCTimeRatio=99", "-XX:MaxHeapFreeRatio=100");

  /// Keeps a shard node's heap near what is live, and so leaves the page cache up to 0.9 GB more.
  /// See journal/dense-replicas.md.
  private static final List<String> COMPACT_G1 =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxNewSize=256m",
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=40");

  /// What outlives one collection is mostly a memtable or a cache, and would be copied in up to 15
  /// more pauses. See journal/many-groups.md.
  private static final String EARLY_TENURE = "-XX:MaxTenuringThreshold=1";

  /// A round waits for the slowest of all groups, so their pauses must be short.
  private static final String SHORT_PAUSES = "-XX:MaxGCPauseMillis=15";

  /// A node loads no class that it will not need again, and looking for some took five sixths of
  /// the pause that ends each marking. See journal/costs-of-a-call.md.
  private static final String KEEP_CODE = "-XX:-ClassUnloadingWithConcurrentMark";

  /// Less inlining and fewer passes over loops, which take a third off the compilers' time.
  private static final List<String> LIGHT_OPTIMISER =
      List.of(
          "-XX:InlineSmallCode=1000",
          "-XX:LoopOptsCount=8",
          "-XX:LoopMaxUnroll=4",
          "-XX:-LoopUnswitching",
          "-XX:-PartialPeelLoop",
          "-XX:-SplitIfBlocks",
          "-XX:-OptoRegScheduling");

  /// A pod comes back at a new address, and the JDK and gRPC would each keep the old one for 30 s.
  private static final String FRESH_ADDRESSES =
      """
      -Dsun.net.inetaddr.ttl=1
      -Dsun.net.inetaddr.negative.ttl=1
      -Dnetworkaddress.cache.ttl=1
      """;

  private JvmOptions() {}

  static String of(Member member, Blueprint blueprint) {
    return of(member, blueprint, "-Xmx" + heapMebibytes(member) + "m");
  }

  /// The heap has the same share of the pod's memory limit as another node's has of 4 GiB.
  static String ofPod(Member member, Blueprint blueprint) {
    return FRESH_ADDRESSES
        + of(member, blueprint, "-XX:MaxRAMPercentage=" + 100.0 * heapMebibytes(member) / 4096);
  }

  private static String of(Member member, Blueprint blueprint, String heap) {
    boolean computes = member.has(Role.SHARD) || member.has(Role.GATEWAY);
    List<String> options =
        new ArrayList<>(
            List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                heap,
                computes ? "-Xms256m" : "-Xms64m",
                "-XX:MaxDirectMemorySize=768m",
                // Or each thread that wrote a large array keeps a direct buffer of that size.
                "-Djdk.nio.maxCachedBufferSize=1048576",
                // Or loading classes sets off full collections. Nothing is reserved by it.
                "-XX:MetaspaceSize=256m",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                // A busy disk can stall a write to the mapped counters, and every thread with it.
                "-XX:+PerfDisableSharedMem"));
    options.addAll(collector(member, blueprint));
    if (member.has(Role.SHARD)) {
      options.add(SHORT_PAUSES);
      options.add(KEEP_CODE);
    }
    if (System.getProperty("os.name").equals("Linux")) {
      // Fewer TLB misses, for large arrays and for threads that wake with cold caches. Other JVMs
      // lack the flag.
      options.add("-XX:+UseTransparentHugePages");
    }
    if (!computes) {
      // A voter is busiest just after it takes the lead, when optimising would take a third of its
      // core. Neither it nor a log node has loops that would repay that.
      options.add("-XX:TieredStopAtLevel=1");
      // That shrinks the code cache, and each 15% of it that fills sets off a full collection.
      options.add("-XX:ReservedCodeCacheSize=240m");
    } else {
      options.add(EARLY_TENURE);
      options.addAll(LIGHT_OPTIMISER);
    }
    if (blueprint.local()) {
      // Each JVM would otherwise size its own threads as if it had the machine to itself.
      int cores = Runtime.getRuntime().availableProcessors();
      int collectors = member.has(Role.GATEWAY) ? 6 : computes ? 3 : 1;
      options.add("-XX:ParallelGCThreads=" + Math.clamp(cores / 2, 1, collectors));
      options.add("-XX:CICompilerCount=" + Math.clamp(cores / 2, 2, computes ? 4 : 2));
    }
    blueprint.javaOptions().forEach(option -> options.add(quote(option)));
    return String.join("\n", options) + "\n";
  }

  private static List<String> collector(Member member, Blueprint blueprint) {
    if (member.has(Role.GATEWAY)) {
      return GROWING_G1;
    }
    if (member.has(Role.SHARD)) {
      return blueprint.local() ? GROWING_G1 : COMPACT_G1;
    }
    return List.of("-XX:+UseParallelGC");
  }

  /// With 40M names a gateway has about 1,950 MiB resident outside its heap.
  private static int heapMebibytes(Member member) {
    if (member.has(Role.SHARD)) {
      return 2048;
    }
    return member.has(Role.GATEWAY) ? 1792 : 1024;
  }

  private static String quote(String option) {
    return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
