package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.awaitility.Awaitility;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogClient;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks;
import reach.catalog.recovery.Reports;
import reach.catalog.recovery.Witness;
import reach.catalog.voter.Voter;
import reach.catalog.voter.VoterSettings;
import reach.cluster.Address;
import reach.cluster.Authority;
import reach.cluster.KnownVoters;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.rpc.LocalNetwork;
import reach.rpc.Transport;
import reach.runtime.Deputies;
import reach.runtime.Hedgers;
import reach.runtime.LiveFiles;
import reach.sketch.Sharding;

/// Real Ratis servers on loopback, a client, and a record of all that they acknowledged.
final class Voters implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Address CLIENT = new Address("client", 1);
  static final VoterSettings BRISK = new VoterSettings(200, 4 << 20, Duration.ofMillis(500));

  /// Pairs of voter names, sender first, whose Raft requests are refused.
  private static final Set<List<String>> CUTS = ConcurrentHashMap.newKeySet();

  static {
    for (String call : List.of("requestVote", "appendEntries", "installSnapshot")) {
      CodeInjectionForTesting.put(
          "RaftServerImpl." + call,
          (to, from, _) -> {
            if (CUTS.contains(List.of(from.toString(), to.toString()))) {
              throw new IllegalStateException("cut off");
            }
            return true;
          });
    }
  }

  final LocalNetwork network = new LocalNetwork();
  final List<Member> members = new ArrayList<>();
  final CatalogClient client;
  private final Path root;
  private final VoterSettings settings;
  private final Voter[] servers;
  private final ListMachine[] machines;
  private final Transport[] transports;
  private final List<String> words = new ArrayList<>();
  private final List<byte[]> names = new ArrayList<>();
  private final Random random = new Random(7);
  private int readers;
  private final KnownVoters[] known;
  private final List<Member> founders;
  private volatile VoterSet set;

  Voters(Path root, int count) throws IOException {
    this(root, count, BRISK);
  }

  Voters(Path root, int count, VoterSettings settings) throws IOException {
    this(root, count, settings, "127.0.0.1");
  }

  /// @param host where the voters call each other. They listen on 127.0.0.1.
  Voters(Path root, int count, VoterSettings settings, String host) throws IOException {
    this(root, count, count, settings, host);
  }

  /// @param voting how many of the nodes are founders
  Voters(Path root, int count, int voting, VoterSettings settings, String host) throws IOException {
    known = new KnownVoters[count];
    this.settings = settings;
    this.root = root;
    servers = new Voter[count];
    machines = new ListMachine[count];
    transports = new Transport[count];
    Authority authority = Authority.create("test");
    List<ServerSocket> held = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      held.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      int port = held.getLast().getLocalPort();
      members.add(new Member("v" + port, List.of(Role.CATALOG), "d", host, port - 2));
      authority.issue("v" + port, host, root.resolve("secrets" + i));
    }
    for (ServerSocket socket : held) {
      socket.close();
    }
    founders = members.subList(0, voting);
    set = VoterSet.of(founders);
    client = new CatalogClient(() -> set.all(), Hedgers.over(network.join(CLIENT)));
    start(all());
  }

  static Deadline soon() {
    return Deadline.after(TIMEOUT);
  }

  static void until(Callable<Boolean> condition) {
    Awaitility.await().pollInterval(Duration.ofMillis(20)).atMost(TIMEOUT).until(condition);
  }

  int[] all() {
    return IntStream.range(0, servers.length).toArray();
  }

  int[] allBut(int voter) {
    return IntStream.of(all()).filter(i -> i != voter).toArray();
  }

  Voter server(int voter) {
    return servers[voter];
  }

  Transport transport(int voter) {
    return transports[voter];
  }

  Path dir(int voter) {
    return root.resolve("data" + voter).resolve("catalog");
  }

  void start(int... voters) {
    for (int i : voters) {
      Member self = members.get(i);
      NodeConfig config =
          new NodeConfig(
              "test",
              self,
              founders,
              new Sharding(1, 1),
              "127.0.0.1",
              false,
              dir(i).getParent(),
              root.resolve("secrets" + i),
              1,
              1);
      machines[i] = new ListMachine();
      known[i] = new KnownVoters(config);
      known[i].set(set);
      Transport transport = network.join(self.rpc());
      transports[i] = transport;
      servers[i] =
          new Voter(
              config,
              known[i],
              () -> !new Deputies(config).all().isEmpty(),
              machines[i],
              transport,
              marksOf(self),
              () -> {},
              settings);
      servers[i].start(transport);
    }
  }

  private CommitMarks marksOf(Member node) {
    return new CommitMarks() {
      @Override
      public Summary read(long term) {
        return Reports.NO_MARKS.read(term);
      }

      @Override
      public Witness own() {
        return new Witness(node.name(), true, "", List.of(), LogPosition.NONE, set);
      }
    };
  }

  /// Tells every node that one is to take another's vote.
  VoterSet beginReplacing(int old, int successor) {
    announce(
        new VoterSet(
            set.version() + 1, set.seated(), members.get(successor), members.get(old).name()));
    return set;
  }

  /// Has Raft take the next step, and tells every node.
  void takeStep() {
    until(() -> servers[leader()].takeStep(set, () -> true, /* stored= */ true));
    announce(set.stepped());
  }

  void replace(int old, int successor) {
    beginReplacing(old, successor);
    takeStep();
    takeStep();
  }

  private void announce(VoterSet next) {
    set = next;
    Stream.of(known).forEach(node -> node.set(next));
  }

  void stop(int... voters) {
    List<Voter> stopping = new ArrayList<>();
    for (int i : voters) {
      network.kill(members.get(i).rpc());
      if (servers[i] != null) {
        stopping.add(servers[i]);
        servers[i] = null;
      }
    }
    stopping.parallelStream().forEach(Voter::close);
  }

  int leader() {
    int[] found = new int[1];
    until(
        () -> {
          int[] leaders =
              IntStream.of(all())
                  .filter(i -> servers[i] != null && servers[i].isLeader())
                  .toArray();
          found[0] = leaders.length == 1 ? leaders[0] : -1;
          return found[0] >= 0;
        });
    return found[0];
  }

  void awaitReady(int... voters) {
    until(() -> IntStream.of(voters).allMatch(i -> servers[i].ready()));
  }

  /// Cuts a voter off from the other voters, but not from the client.
  void isolate(int voter) {
    for (int other : allBut(voter)) {
      cut(voter, other);
      cut(other, voter);
    }
  }

  void cut(int from, int to) {
    CUTS.add(List.of(members.get(from).name(), members.get(to).name()));
    network.cut(members.get(from).rpc(), members.get(to).rpc());
  }

  /// Ends the cuts among these voters only.
  void reconnect(int... voters) {
    for (int from : voters) {
      for (int to : voters) {
        CUTS.remove(List.of(members.get(from).name(), members.get(to).name()));
      }
    }
    network.heal();
    for (Member from : members) {
      members.stream()
          .filter(to -> CUTS.contains(List.of(from.name(), to.name())))
          .forEach(to -> network.cut(from.rpc(), to.rpc()));
    }
  }

  synchronized int nextReader() {
    return ++readers;
  }

  void heal() {
    members.forEach(member -> CUTS.removeIf(cut -> cut.contains(member.name())));
    network.heal();
  }

  void write(int count) {
    for (int i = 0; i < count; i++) {
      String word = "w" + words.size();
      assertThat(client.submit(word.getBytes(UTF_8), soon())).asString(UTF_8).isEqualTo(word);
      words.add(word);
    }
  }

  void writeNames(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      byte[] entry = new byte[bytes];
      random.nextBytes(entry);
      long length = client.appendNames(entry, soon());
      // A retry may have appended it twice.
      while (names.size() < length) {
        names.add(names.size() == length - 1 ? entry : null);
      }
    }
  }

  void assertNothingLost() {
    assertThat(ListMachine.parse(client.submit(new byte[0], soon()))).isEqualTo(words);
    assertThat(client.nameLogLength(soon())).isGreaterThanOrEqualTo(names.size());
    assertNames(from -> client.readNames(from, soon()));
  }

  /// Waits until these voters' own machines and disks hold everything acknowledged.
  void assertRepaired(int... voters) {
    awaitReady(voters);
    for (int i : voters) {
      until(() -> ListMachine.parse(machines[i].save()).equals(words));
      assertNames(from -> servers[i].ratis().orElseThrow().disk().names().read(from));
      assertThat(dir(i).resolve("damaged")).doesNotExist();
    }
  }

  /// Outlasts a recovering voter's wait for all others, and several elections.
  void assertHalted() {
    assertThatThrownBy(() -> client.submit(new byte[0], Deadline.after(Duration.ofSeconds(12))))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.UNAVAILABLE));
  }

  void wipe(int voter) throws IOException {
    FileUtils.deleteFully(dir(voter));
  }

  /// Copies an idle voter's disk.
  Path backUp(int voter) throws IOException {
    Path copy = Files.createTempDirectory(root, "backup").resolve("catalog");
    try (Stream<Path> paths = Files.walk(dir(voter))) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(dir(voter).relativize(path)));
      }
    }
    return copy;
  }

  void restore(int voter, Path backup) throws IOException {
    wipe(voter);
    Files.move(backup, dir(voter));
  }

  /// The last, in order of name, of a voter's files whose names start so.
  Path file(int voter, String prefix) throws IOException {
    return files(voter, prefix).getLast();
  }

  List<Path> files(int voter, String prefix) throws IOException {
    try (Stream<Path> paths = LiveFiles.walk(dir(voter))) {
      return paths.filter(p -> p.getFileName().toString().startsWith(prefix)).sorted().toList();
    }
  }

  @Override
  public void close() {
    heal();
    stop(all());
  }

  private interface NameReader {
    List<byte[]> read(long from) throws IOException;
  }

  private void assertNames(NameReader reader) {
    List<byte[]> read = new ArrayList<>();
    until(
        () -> {
          read.addAll(reader.read(read.size()));
          return read.size() >= names.size();
        });
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i) != null) {
        assertThat(read.get(i)).as("name entry %d", i).isEqualTo(names.get(i));
      }
    }
  }
}
