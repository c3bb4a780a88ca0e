package reach.ops.deploy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.node.NodeFile;

/// Starts, finds and stops the processes of nodes on this machine.
///
/// A process is known by the node's folder on its command line, never by a stored pid, which may
/// since have gone to another program. A paused process counts as running, and a zombie does not.
public final class NodeProcesses {
  public static final String LOG_NAME = "node.log";

  /// Lets a node add the Vector API's module. The cache fits only a JVM with the same option.
  private static final String MODULE_ACCESS =
      "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED";

  private static final String MAIN_CLASS = "reach.Main";
  private static final long LOG_LIMIT_BYTES = 16 << 20;
  private static final Duration GRACE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(50);

  /// Job control gives the node a process group of its own, so Ctrl-C in the terminal that ran `up`
  /// does not reach it. It keeps none of the caller's streams.
  private static final String DETACH = "set -m; nohup \"$@\" </dev/null >>node.log 2>&1 & echo $!";

  private NodeProcesses() {}

  /// Every running node on this machine, by its [#real] folder.
  public static Map<Path, ProcessHandle> running() {
    Map<Path, ProcessHandle> nodes = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(process -> folderOf(process).ifPresent(folder -> nodes.put(folder, process)));
    return nodes;
  }

  /// The launcher names them if `reach prepare` has made a cache, and the options that bar it.
  private static List<String> cacheOptions(Path folder) throws IOException {
    String options = System.getenv("REACH_CACHE_OPTIONS");
    String conflicts = System.getenv("REACH_CACHE_CONFLICTS");
    if (options == null || conflicts == null) {
      return List.of();
    }
    String own = Files.readString(folder.resolve(JvmOptions.NAME), ISO_8859_1);
    return Pattern.compile(conflicts).matcher(own).find() ? List.of() : options.lines().toList();
  }

  /// Starts a node that outlives this process, and returns its pid.
  public static long start(Path folder) throws IOException, InterruptedException {
    Path log = folder.resolve(LOG_NAME);
    if (Files.exists(log) && Files.size(log) > LOG_LIMIT_BYTES) {
      Files.move(log, folder.resolve(LOG_NAME + ".1"), REPLACE_EXISTING);
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of("bash", "-c", DETACH, "reach", java));
    command.addAll(cacheOptions(folder));
    command.addAll(
        List.of(MODULE_ACCESS, "@" + JvmOptions.NAME, MAIN_CLASS, "node", folder.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    // Not on the command line, of which the system shows other processes only the start.
    builder.environment().put("CLASSPATH", absoluteClassPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    Process shell = builder.start();
    String pid = new String(shell.getInputStream().readAllBytes(), UTF_8).strip();
    if (shell.waitFor() != 0) {
      throw new IOException("cannot start a process in " + folder);
    }
    return Long.parseLong(pid);
  }

  public static boolean isRunning(long pid, Path folder) {
    return ProcessHandle.of(pid).flatMap(NodeProcesses::folderOf).equals(Optional.of(real(folder)));
  }

  /// Asks the processes to stop, then kills those that do not, such as paused ones.
  public static void stop(Collection<ProcessHandle> processes)
      throws IOException, InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    if (awaitNone(processes, ProcessHandle::isAlive, GRACE)) {
      return;
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!awaitNone(processes, process -> folderOf(process).isPresent(), Duration.ofMinutes(1))) {
      throw new IOException("some of these processes cannot be stopped: " + processes);
    }
    // They may stay zombies for good, where nothing reaps them.
    awaitNone(processes, ProcessHandle::isAlive, Duration.ofSeconds(1));
  }

  private static boolean awaitNone(
      Collection<ProcessHandle> processes, Predicate<ProcessHandle> running, Duration patience)
      throws InterruptedException {
    Deadline deadline = Deadline.after(patience);
    while (processes.stream().anyMatch(running)) {
      if (deadline.passed()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  private static Optional<Path> folderOf(ProcessHandle process) {
    List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
    int main = arguments.size() - 3;
    return main >= 0 && arguments.subList(main, main + 2).equals(List.of(MAIN_CLASS, "node"))
        ? Optional.of(realFolder(process, arguments.getLast()))
        : Optional.empty();
  }

  /// A node that was started by hand may name its folder by a relative path, or through a link that
  /// has since been pointed elsewhere. So once it holds its lock, that says where it runs.
  private static Path realFolder(ProcessHandle process, String named) {
    Path own = Path.of("/proc", String.valueOf(process.pid()));
    Path byName = real(own.resolve("cwd").resolve(named));
    try (Stream<Path> open = Files.list(own.resolve("fd"))) {
      return open.map(NodeProcesses::real)
          .filter(file -> file.endsWith(Path.of(ClusterFolder.DATA, "lock")))
          .map(lock -> lock.resolve("../..").normalize())
          .filter(folder -> Files.exists(folder.resolve(NodeFile.NAME)))
          .findAny()
          .orElse(byName);
    } catch (IOException | UncheckedIOException hiddenOrGone) {
      return byName;
    }
  }

  /// The one name of a folder, or the given one if it is gone.
  public static Path real(Path folder) {
    try {
      return folder.toRealPath();
    } catch (IOException gone) {
      return folder;
    }
  }

  private static String absoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
