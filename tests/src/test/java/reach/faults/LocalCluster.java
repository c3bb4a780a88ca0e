package reach.faults;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reach.faults.Recorder.NoProgress;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A cluster of processes on this machine, run through `./reach`.
final class LocalCluster implements AutoCloseable {
  /// How long a node may be silent before its data is copied elsewhere.
  static final Duration DEAD_AFTER = Duration.ofSeconds(20);

  static final String LAUNCHER = System.getProperty("reach.launcher", "./reach");
  private static final Duration UP_LIMIT = Duration.ofMinutes(4);
  private static final Duration POLL = Duration.ofMillis(20);
  static final int PORTS_PER_NODE = 3;

  private interface Founding {
    void run(LocalCluster cluster) throws IOException, InterruptedException;
  }

  private record Listing(List<String> urls, List<Node> nodes) {}

  private record Node(String name, List<String> roles, long pid, Path data) {}

  private final Path home;
  private final Path dir;
  private final Switchboard network = new Switchboard(this::pids);
  private final Set<String> relayed = new HashSet<>();
  private final Set<Long> ended = new HashSet<>();
  private final List<String> crashes = new ArrayList<>();
  private final Http http;
  private Consumer<String> beforeKill = _ -> {};
  private String launcher;

  /// Empty while they are the founders.
  private List<String> voters = List.of();

  LocalCluster(Path home, int nodes, int shards, int port)
      throws IOException, InterruptedException, GeneralSecurityException {
    this(home, nodes, shards, usualGroups(nodes, shards), port, LAUNCHER);
  }

  /// @param home a folder for the cluster, backups and the log of commands
  LocalCluster(
      Path home, int nodes, int shards, int groups, int port, String launcher, String... options)
      throws IOException, InterruptedException, GeneralSecurityException {
    this(
        home,
        launcher,
        cluster ->
            cluster.up(
                settings(
                    shards,
                    groups,
                    Stream.concat(
                        Stream.of("--nodes=" + nodes, "--port=" + port), Stream.of(options)))));
  }

  /// A cluster from lines for `configure`, which unlike `up` can put nodes in one failure domain.
  LocalCluster(
      Path home, List<String> hosts, int shards, int groups, String launcher, String... options)
      throws IOException, InterruptedException, GeneralSecurityException {
    this(
        home,
        launcher,
        cluster -> cluster.configure(hosts, settings(shards, groups, Stream.of(options))));
  }

  private LocalCluster(Path home, String launcher, Founding founding)
      throws IOException, InterruptedException, GeneralSecurityException {
    this.launcher = launcher;
    this.home = Files.createDirectories(home).toAbsolutePath().normalize();
    dir = this.home.resolve("cluster");
    try {
      founding.run(this);
      http = new Http(dir.resolve("token"), null);
    } catch (IOException | InterruptedException | RuntimeException e) {
      killAll();
      throw e;
    }
  }

  private static String[] settings(int shards, int groups, Stream<String> others) {
    Stream<String> usual =
        Stream.of(
            "--shards=" + shards, "--groups=" + groups, "--dead-seconds=" + DEAD_AFTER.toSeconds());
    return Stream.concat(usual, others).toArray(String[]::new);
  }

  /// The folder is then marked as one that `up` made, so that `up` runs its nodes.
  private void configure(List<String> hosts, String[] settings)
      throws IOException, InterruptedException {
    Path list = Files.write(home.resolve("hosts.txt"), hosts);
    Stream<String> command = Stream.of(launcher, "configure", "--dir=" + dir, "--hosts=" + list);
    Shell.run(Stream.concat(command, Stream.of(settings)).toArray(String[]::new));
    Path blueprint = dir.resolve("blueprint.json");
    Http.JSON.writeValue(
        blueprint, ((ObjectNode) Http.JSON.readTree(blueprint)).put("local", true));
    Files.delete(dir.resolve("cluster.json"));
    Process up = launchUp();
    try {
      while (up.isAlive() && names().isEmpty()) {
        Thread.sleep(POLL);
      }
      Shell.run(launcher, "init", "--dir=" + dir);
    } finally {
      up.destroyForcibly().waitFor();
    }
    up();
  }

  static int usualGroups(int nodes, int shards) {
    return Math.min(shards, Math.ceilDiv(nodes, 2));
  }

  /// Restarts the nodes behind the [Switchboard].
  void relayTraffic() throws IOException, InterruptedException {
    for (String name : names()) {
      if (relayed.add(name)) {
        kill(name);
        ObjectNode config = (ObjectNode) Http.JSON.readTree(configFile(name));
        Http.JSON.writeValue(
            configFile(name), config.put("bind", Switchboard.BEHIND.getHostAddress()));
        for (int i = 0; i < PORTS_PER_NODE; i++) {
          network.relay(name, port(name) + i, i == 0);
        }
      }
    }
    up();
  }

  /// Nodes that start from now on run the build of this launcher.
  void useBuild(String other) {
    launcher = other;
  }

  /// Starts the nodes that are down, and waits until the cluster is whole.
  void up(String... options) throws IOException, InterruptedException {
    Process up = launchUp(options);
    try {
      if (!up.waitFor(UP_LIMIT) || up.exitValue() != 0) {
        throw new NoProgress("`reach up` failed or hung; see " + commandLog());
      }
    } finally {
      up.destroyForcibly().waitFor();
    }
  }

  /// Starts the nodes that are down, and gives them this long.
  void startFor(Duration duration) throws IOException, InterruptedException {
    Process up = launchUp();
    while (up.isAlive() && names().stream().anyMatch(name -> process(name).isEmpty())) {
      Thread.sleep(POLL);
    }
    Thread.sleep(duration);
    up.destroyForcibly().waitFor();
  }

  /// Starts the nodes that are down, and gives them this long from when they all listen.
  void runFor(Duration duration) throws IOException, InterruptedException {
    startFor(Duration.ZERO);
    for (String name : names()) {
      while (process(name).isPresent() && !http.listens(url(name))) {
        Thread.sleep(POLL.multipliedBy(10));
      }
    }
    Thread.sleep(duration);
  }

  String addNode() throws IOException, InterruptedException {
    up("--nodes=" + (names().size() + 1));
    if (!relayed.isEmpty()) {
      relayTraffic();
    }
    return names().getLast();
  }

  void drain(String name) throws InterruptedException {
    command("/v1/nodes/" + name + "/drain", Map.of());
  }

  void beforeKill(Consumer<String> listener) {
    beforeKill = listener;
  }

  void kill(String... names) {
    Stream.of(names).forEach(beforeKill);
    List<ProcessHandle> doomed = Stream.of(names).flatMap(n -> process(n).stream()).toList();
    doomed.forEach(process -> ended.add(process.pid()));
    doomed.forEach(ProcessHandle::destroyForcibly);
    while (doomed.stream().anyMatch(LocalCluster::running)) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /// Does not count it as a crash if the node's present process ends by itself.
  void allowToStop(String name) {
    ended.add(node(name).pid);
  }

  void killAll() {
    kill(names().toArray(String[]::new));
  }

  void pause(String name) throws IOException, InterruptedException {
    signal("STOP", name);
    // The signal is asynchronous, and a thread in a system call finishes it first.
    Thread.sleep(POLL.multipliedBy(5));
  }

  void resume(String name) throws IOException, InterruptedException {
    signal("CONT", name);
  }

  /// Starts a command of `./reach` on this cluster, with its output in a new file.
  Process launch(Path output, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(LAUNCHER));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", dir.toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(output.toFile())
        .start();
  }

  /// Posts an operator's request until it is accepted.
  void command(String path, Object body) throws InterruptedException {
    command(urls().getFirst(), path, body);
  }

  void command(String url, String path, Object body) throws InterruptedException {
    Reply reply = Recorder.insist(() -> http.post(url + path, body), each -> each);
    if (reply.status() / 100 != 2) {
      throw new NoProgress(path + " gave " + reply);
    }
  }

  JsonNode status() throws IOException, InterruptedException {
    return status(urls().getFirst());
  }

  JsonNode status(String url) throws IOException, InterruptedException {
    return http.get(url + "/v1/status");
  }

  String leader() throws IOException, InterruptedException {
    return status().required("leader").asString();
  }

  Http http() {
    return http;
  }

  Switchboard network() {
    return network;
  }

  List<String> urls() {
    return listing().urls;
  }

  /// The address that this node has if it is a gateway.
  String url(String name) {
    return "http://" + Switchboard.FRONT.getHostAddress() + ":" + port(name);
  }

  /// The ports on which these nodes take calls from others.
  List<Integer> nodePorts(List<String> nodes, boolean withRaft) {
    return nodes.stream()
        .map(this::port)
        .flatMap(port -> withRaft ? Stream.of(port + 1, port + 2) : Stream.of(port + 1))
        .toList();
  }

  /// The first port after its last node's.
  int nextPort() {
    return port(names().getLast()) + PORTS_PER_NODE;
  }

  List<String> names() {
    return listing().nodes.stream().map(Node::name).toList();
  }

  List<String> others(List<String> nodes) {
    return names().stream().filter(name -> !nodes.contains(name)).toList();
  }

  void isolate(List<String> nodes) {
    network.cut(nodes, others(nodes));
    network.cut(others(nodes), nodes);
  }

  /// Waits until no change of voters is under way, and notes who they are.
  void awaitVoters(String url) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + UP_LIMIT.toNanos();
    JsonNode answer;
    do {
      if (System.nanoTime() - deadline > 0) {
        throw new NoProgress("a change of voters does not end");
      }
      Thread.sleep(POLL);
      answer = http.get(url + "/v1/voters");
    } while (answer.has("joining") || answer.has("leaving"));
    voters = answer.required("voters").valueStream().map(JsonNode::asString).toList();
  }

  List<String> withRole(String role) {
    if (role.equals("catalog") && !voters.isEmpty()) {
      return voters;
    }
    return listing().nodes.stream().filter(n -> n.roles.contains(role)).map(Node::name).toList();
  }

  /// The nodes that stopped without being killed, since this was last asked.
  List<String> takeCrashes() {
    noteCrashes();
    List<String> found = List.copyOf(crashes);
    crashes.clear();
    return found;
  }

  Path data(String name) {
    return node(name).data;
  }

  Path scratch() {
    return home.resolve("scratch");
  }

  void log(String line) {
    System.out.println(LocalTime.now(ZoneOffset.UTC).withNano(0) + " " + line);
  }

  @Override
  public void close() {
    killAll();
    network.close();
    http.close();
  }

  private void noteCrashes() {
    for (Node node : listing().nodes) {
      if (process(node.name).isEmpty() && ended.add(node.pid)) {
        crashes.add(node.name);
      }
    }
  }

  private Process launchUp(String... options) throws IOException {
    noteCrashes();
    List<String> command = new ArrayList<>(List.of(launcher, "up", "--dir", dir.toString()));
    command.addAll(List.of(options));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(commandLog().toFile()))
        .start();
  }

  private void signal(String signal, String name) throws IOException, InterruptedException {
    long pid = process(name).orElseThrow(() -> new NoProgress(name + " died by itself")).pid();
    Shell.run("sh", "-c", "kill -" + signal + " " + pid);
  }

  /// Checks the command line too, because a dead node's pid may have gone to another program.
  private Optional<ProcessHandle> process(String name) {
    return ProcessHandle.of(node(name).pid)
        .filter(p -> p.info().commandLine().orElse("").contains(dir.toString()));
  }

  /// A zombie that nobody reaps has let go of its ports and files, yet the JDK calls it alive.
  private static boolean running(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException gone) {
      return false;
    }
  }

  private Path commandLog() {
    return home.resolve("commands.log");
  }

  private Path configFile(String name) {
    return data(name).resolveSibling("node.json");
  }

  private int port(String name) {
    return Http.JSON.readTree(configFile(name)).required("self").required("port").asInt();
  }

  private Map<String, Long> pids() {
    return listing().nodes.stream().collect(Collectors.toMap(Node::name, Node::pid));
  }

  private Node node(String name) {
    return listing().nodes.stream().filter(node -> node.name.equals(name)).findAny().orElseThrow();
  }

  private Listing listing() {
    Path file = dir.resolve("cluster.json");
    return Files.exists(file)
        ? Http.JSON.readValue(file, Listing.class)
        : new Listing(List.of(), List.of());
  }
}
