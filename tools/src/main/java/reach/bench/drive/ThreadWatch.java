package reach.bench.drive;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/// Says where the machine's CPU has gone since it was made. It finds nothing without `/proc`.
public final class ThreadWatch {
  /// Linux counts in hundredths of a second on every common platform.
  private static final double TICKS_PER_SECOND = 100;

  /// Threads of no listed kind, and those that ended meanwhile.
  private static final String OTHER = "other";

  private record Kind(String label, Pattern start) {
    Kind(String label, String start) {
      this(label, Pattern.compile(start));
    }
  }

  private static final List<Kind> KINDS =
      List.of(
          new Kind("query", "shard-(query|overtake)|read-ahead"),
          new Kind("sizes", "follow-stream|feed-|shard-backgr"),
          new Kind("apply", "follow-"),
          new Kind("merge", "flush-|compact-"),
          new Kind("network", "rpc|http"),
          new Kind("solver", "worker-"),
          new Kind("catalog", "catalog|grpc|n\\d+[@-]"),
          new Kind("calls", "ForkJoinPool"),
          new Kind("log", "log-"),
          new Kind("compiler", "C[12] "),
          new Kind("collector", "GC |G1 |VM Thread"));

  /// All in cores.
  ///
  /// @param nodes by role, and then by kind of thread
  /// @param generator this process
  public record Cores(
      SortedMap<String, Map<String, Double>> nodes, double generator, double idle) {}

  private record Task(String name, long ticks) {}

  private static final Task GONE = new Task("", 0);
  private static final Path SELF = Path.of("/proc/self");

  private final Map<Long, String> rolesByPid;
  private final Map<Path, Task> before = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private final double idleBefore = idleTicks();

  ThreadWatch(Map<Long, String> rolesByPid) {
    this.rolesByPid = rolesByPid;
    before.put(SELF, read(SELF));
    for (long pid : rolesByPid.keySet()) {
      before.put(process(pid), read(process(pid)));
      threads(pid).forEach(thread -> before.put(thread, read(thread)));
    }
  }

  Cores cores() {
    double perTick = 1e9 / (System.nanoTime() - startNanos) / TICKS_PER_SECOND;
    double idle = (idleTicks() - idleBefore) * perTick;
    double generator = used(SELF).ticks() * perTick;
    SortedMap<String, Map<String, Double>> nodes = new TreeMap<>();
    rolesByPid.forEach(
        (pid, role) -> {
          Map<String, Double> kinds = nodes.computeIfAbsent(role, _ -> new TreeMap<>());
          long left = used(process(pid)).ticks();
          for (Path thread : threads(pid)) {
            Task task = used(thread);
            kinds.merge(kindOf(task.name()), task.ticks() * perTick, Double::sum);
            left -= task.ticks();
          }
          kinds.merge(OTHER, Math.max(0, left) * perTick, Double::sum);
        });
    return new Cores(nodes, generator, idle);
  }

  private static String kindOf(String thread) {
    return KINDS.stream()
        .filter(kind -> kind.start().matcher(thread).lookingAt())
        .map(Kind::label)
        .findFirst()
        .orElse(OTHER);
  }

  private Task used(Path task) {
    Task now = read(task);
    return new Task(now.name(), Math.max(0, now.ticks() - before.getOrDefault(task, GONE).ticks()));
  }

  private static Path process(long pid) {
    return Path.of("/proc/" + pid);
  }

  private static List<Path> threads(long pid) {
    File[] threads = process(pid).resolve("task").toFile().listFiles();
    return List.of(Objects.requireNonNullElse(threads, new File[0])).stream()
        .map(File::toPath)
        .toList();
  }

  /// The name is in brackets, and the user and system times are the 12th and 13th fields after it.
  private static Task read(Path task) {
    try {
      String stat = Files.readString(task.resolve("stat"));
      int end = stat.lastIndexOf(')');
      String[] fields = stat.substring(end + 2).split(" ", -1);
      return new Task(
          stat.substring(stat.indexOf('(') + 1, end),
          Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
    } catch (IOException ended) {
      return GONE;
    }
  }

  /// Waiting for a disk counts as idle.
  private static double idleTicks() {
    try {
      String[] fields = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
      return Double.parseDouble(fields[4]) + Double.parseDouble(fields[5]);
    } catch (IOException noProc) {
      return Double.NaN;
    }
  }
}
