package reach.bench.drive;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import tools.jackson.databind.JsonNode;

/// Watches the CPU, memory and disk of the nodes in a local cluster's `cluster.json`. It looks once
/// a second, so a node that is killed and started again is still counted.
public final class NodeWatch implements AutoCloseable {
  /// The most memory that a node has had resident. Zero where there is no `/proc`.
  ///
  /// @param anonymousBytes without mapped files, which the kernel can take back
  public record Peak(long totalBytes, long anonymousBytes) {}

  private final Path clusterFile;
  private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
  private final SortedMap<String, Peak> peaks = new TreeMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  public NodeWatch(Path dir) {
    clusterFile = dir.resolve("cluster.json");
    var _ = timer.scheduleWithFixedDelay(this::look, 0, 1, TimeUnit.SECONDS);
  }

  private JsonNode nodes() {
    try {
      return Json.MAPPER.readTree(Files.readAllBytes(clusterFile)).path("nodes");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void look() {
    for (JsonNode node : nodes()) {
      long pid = node.path("pid").asLong(0);
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(cpu -> cpuNanosByPid.put(pid, cpu.toNanos()));
      peaks.merge(
          node.path("name").asString(),
          memory(pid),
          (old, now) ->
              new Peak(
                  Math.max(old.totalBytes(), now.totalBytes()),
                  Math.max(old.anonymousBytes(), now.anonymousBytes())));
    }
  }

  private static Peak memory(long pid) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + pid + "/status"));
      return new Peak(bytes(status, "VmHWM:"), bytes(status, "RssAnon:"));
    } catch (IOException gone) {
      return new Peak(0, 0);
    }
  }

  private static long bytes(List<String> status, String field) {
    return status.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
        .sum();
  }

  /// What all nodes have used since they started, or NaN if they are not watched.
  public static double cpuSeconds(@Nullable NodeWatch nodes) {
    return nodes == null ? Double.NaN : nodes.usedSeconds();
  }

  private synchronized double usedSeconds() {
    look();
    return cpuNanosByPid.values().stream().mapToLong(Long::longValue).sum() / 1e9;
  }

  /// A node with several roles has them as `catalog+log`. Every gateway is a solver, so that is
  /// left out.
  public Map<Long, String> rolesByPid() {
    Map<Long, String> roles = new HashMap<>();
    for (JsonNode node : nodes()) {
      List<String> names =
          node.path("roles")
              .valueStream()
              .map(JsonNode::asString)
              .filter(role -> !role.equals("solver"))
              .toList();
      roles.put(node.path("pid").asLong(0), String.join("+", names));
    }
    return roles;
  }

  /// By node name.
  public synchronized SortedMap<String, Peak> peaks() {
    look();
    return new TreeMap<>(peaks);
  }

  /// The bytes on all nodes' disks, by the name of the top folder that they are in.
  public SortedMap<String, Long> diskBytes() {
    SortedMap<String, Long> bytes = new TreeMap<>();
    for (JsonNode node : nodes()) {
      for (File top : children(new File(node.path("data").asString()))) {
        bytes.merge(top.isDirectory() ? top.getName() : "other", size(top), Long::sum);
      }
    }
    return bytes;
  }

  /// `File` counts what compaction deletes meanwhile as empty, where `Files.walk` would throw.
  private static long size(File file) {
    return file.isFile() ? file.length() : children(file).stream().mapToLong(NodeWatch::size).sum();
  }

  private static List<File> children(File folder) {
    File[] children = folder.listFiles();
    return children == null ? List.of() : Arrays.asList(children);
  }

  @Override
  public void close() {
    timer.close();
  }
}
