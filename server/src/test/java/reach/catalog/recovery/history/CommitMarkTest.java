package reach.catalog.recovery.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.Reports;
import reach.catalog.recovery.Witness;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.client.CommitMarker;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.rpc.Refusals;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

final class CommitMarkTest {
  private static final long NEXT_ERA = 5L << 20;
  private static final LogPosition ENTRY = new LogPosition(3, 9);
  private static final Lineage NEW_ERA = new Lineage(List.of(ENTRY), new LogPosition(NEXT_ERA, 10));

  private final LocalNetwork network = new LocalNetwork();
  private final NodeConfig config = Configs.of(6, 6, 1);
  private final List<Member> members = config.founders();

  @TempDir Path dir;

  @Test
  void aNodeThatHeldAVoteForAWhileNamesNoVotersForARebuild() throws IOException {
    List<Member> founders = nodes(3, 2, List.of(Role.LOG)).reversed();
    Host former = host(founders);
    var later = new VoterSet(6, founders.subList(1, 4), null, null);
    new MembersFolder(former.config()).files().write(later);

    assertThat(new VoterNews(former, () -> Reports.BLANK, /* blank= */ true).kept()).isNull();
    assertThat(former.voters().get()).isEqualTo(VoterSet.of(founders));
  }

  @Test
  void aMarkAndAPromiseOutlastARestart() {
    marks(0).sync(ENTRY, soon());
    assertThat(marks(0).promise(NEXT_ERA, soon())).isEqualTo(new CommitMark(ENTRY, NEXT_ERA));

    CommitMarkStore restarted = marks(0);
    assertThatThrownBy(() -> restarted.sync(new LogPosition(3, 10), soon()))
        .hasMessageContaining("beginning a new era");
    assertThat(restarted.follow(NEW_ERA)).isTrue();
    restarted.sync(new LogPosition(NEXT_ERA, 11), soon());
    assertThat(marks(0).mark().seen()).isEqualTo(new LogPosition(NEXT_ERA, 11));
  }

  @Test
  void aNodeWhoseMarkIsDamagedStillRefusesACatalogThatLacksWhatItSaw() throws IOException {
    CommitMarkStore before = marks(0);
    before.sync(new LogPosition(3, 10), soon());
    before.saveSpare();
    Files.write(dir.resolve("history/n0/seen"), new byte[29]);

    CommitMarkStore restarted = marks(0);
    assertThat(restarted.mayBeOld()).isTrue();
    assertThat(restarted.follow(NEW_ERA)).isFalse();
    assertThat(restarted.follow(new Lineage(List.of(), new LogPosition(3, 11)))).isTrue();
    assertThat(restarted.mayBeOld()).isFalse();
  }

  @Test
  void aNodeThatIsKilledJustAfterAnAnswerRefusesACatalogThatLacksWhatItSaw() {
    Host host = host(nodes(1, 0, List.of()));
    var service = new CommitMarkService(host, () -> Reports.BLANK, new AddedNodes(host));
    service.marks().see(new LogPosition(3, 10));
    var manifest =
        new ManifestClient(
            host.config(),
            new MemoryCatalog(command -> command),
            host.hedger(),
            service.writer(host.transport()));

    // No log node runs.
    manifest.markAnswered(1, soon());

    var restarted = new CommitMarkStore(host, new RecoveryFiles(FlagFiles.folder(host.config())));
    assertThat(restarted.follow(NEW_ERA)).isFalse();
  }

  @Test
  void aNodeThatHasHadNoticeOfAViewVouchesOnlyOnceItHasReadIt() {
    NodeConfig four = Configs.ofVotersAmong(3, 4);
    var machine = new ManifestMachine(four);
    machine.apply(
        Versioned.write(new Envelope(0, new Command.Found("history", null, FormatLevel.THIRD))));
    Member self = four.founders().getLast();
    Host host =
        Host.of(
            host(four.founders().reversed()).config(),
            network.join(self.rpc()),
            new SimpleMeterRegistry());
    var manifest =
        new ManifestClient(four, new MemoryCatalog(machine::apply), host.hedger(), (_, _, _) -> {});
    Transport caller = host(0).transport();

    try (var service = new CommitMarkService(host, () -> Reports.BLANK, new AddedNodes(host))) {
      service.start(host.transport(), manifest);
      assertThat(service.vouches()).isFalse();
      long next = manifest.currentLayout(soon()).view().version() + 1;
      assertThat(service.vouches()).isTrue();

      byte[] notice = Versioned.write(new Vouching.Notice(ENTRY, next, null));
      Refusals.await(caller.call(self.rpc(), CommitMarkService.NOTIFY, notice, soon()));
      assertThat(service.vouches()).isFalse();

      Member added = Configs.member(4, 5);
      var _ = manifest.submit(new Command.Boot(added, null), soon());
      assertThat(service.vouches()).isTrue();
      byte[] query = Versioned.write(new CommitMarkQuery.Request(NEXT_ERA));
      byte[] reply = Refusals.await(caller.call(self.rpc(), CommitMarkQuery.METHOD, query, soon()));
      assertThat(Versioned.read(reply, CommitMarkQuery.Reply.class).vouchesAmong())
          .isEqualTo(new Membership(List.of(added), List.of(), next));

      assertThatThrownBy(
              () ->
                  Refusals.await(caller.call(self.rpc(), CommitMarkService.NOTIFY, notice, soon())))
          .hasMessageContaining("beginning a new era");
    }
  }

  @Test
  void aNodeCountsAsStoppedOnlyWhileItIsSilentAndAwaitedAndNeverByAnOldFile() throws IOException {
    List<Member> nodes = nodes(3, 1, List.of(Role.LOG));
    Host host = host(nodes);
    Path folder = Files.createDirectories(host.config().data().resolve("catalog"));
    Files.createFile(folder.resolve("stopped-n3"));
    var stopped = new StoppedNodes(host, () -> nodes);
    byte[] reply = Versioned.write(new IncarnationTracker.Followed("history"));
    network.join(nodes.get(1).rpc()).serve(IncarnationTracker.FOLLOWED, (_, _) -> reply);
    for (String node : List.of("n1", "n2", "typo")) {
      Files.createFile(folder.resolve("stopped-" + node));
    }

    await()
        .untilAsserted(
            () -> {
              var _ = stopped.look(_ -> true);
              assertThat(stopped.names()).containsExactly("n2");
            });
    assertThat(folder.toFile().list()).containsExactly("stopped-n2");

    var _ = stopped.look(_ -> false);
    assertThat(stopped.names()).isEmpty();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aStampHoldsOnlyIfTheMarkThatTheNodeStartedWithCoversIt() {
    Supplier<Optional<String>> history = () -> Optional.of("history");
    var olderDisk = new MarkStamps(marks(0), history);
    CommitMarkStore marks = marks(0);
    marks.see(new LogPosition(3, 10));
    byte[] stamp = new MarkStamps(marks, history).make();

    assertThat(new MarkStamps(marks(0), history).holds(stamp)).isTrue();
    assertThat(olderDisk.holds(stamp)).isFalse();
    assertThat(new MarkStamps(marks(0), () -> Optional.of("another")).holds(stamp)).isFalse();
    assertThat(new MarkStamps(marks(0), history).holds(new byte[0])).isFalse();

    // This node never saw the stamp's entry, which its catalog's next era has lost.
    var forked = new CommitMarkStore(host(0), new RecoveryFiles(dir.resolve("forked")));
    assertThat(forked.follow(NEW_ERA)).isTrue();
    forked.save();
    assertThat(new MarkStamps(forked, history).holds(stamp)).isFalse();
  }

  @Test
  void aVoterWhoseDataFolderHasGoneBackDoubtsItsMarkUntilItFollowsACatalog() throws IOException {
    Host host = host(nodes(1, 0, List.of()));
    var added = new AddedNodes(host);
    Supplier<CommitMarkStore> start =
        () -> new CommitMarkService(host, () -> Reports.BLANK, added).marks();
    Path seen = FlagFiles.folder(host.config()).resolve("seen");
    CommitMarkStore marks = start.get();
    marks.sync(ENTRY, soon());
    byte[] old = Files.readAllBytes(seen);
    marks.sync(new LogPosition(3, 10), soon());
    var _ = new OutsideMark(host.config()).update(marks);
    assertThat(start.get().mayBeOld()).isFalse();

    Files.write(seen, old);
    var _ = new OutsideMark(host.config()).update(start.get());
    marks = start.get();
    assertThat(marks.mayBeOld()).isTrue();
    assertThat(marks.follow(NEW_ERA)).isTrue();
    assertThat(marks.mayBeOld()).isFalse();

    marks.forget();
    assertThat(start.get().mayBeOld()).isFalse();
  }

  @Test
  void anAcceptedLossSettlesOnlyADoubtFromBeforeIt() throws IOException {
    Host host = host(nodes(1, 0, List.of()));
    var added = new AddedNodes(host);
    for (LogPosition outside : List.of(new LogPosition(3, 10), NEW_ERA.head())) {
      new RecoveryFiles(FlagFiles.folder(host.config())).write(new CommitMark(ENTRY, NEXT_ERA));
      new MembersFolder(host.config()).files().write(new CommitMark(outside, 0));
      var service = new CommitMarkService(host, () -> Reports.BLANK, added);

      service.giveUpMark();

      assertThat(service.marks().mayBeOld()).isEqualTo(outside.equals(NEW_ERA.head()));
    }
  }

  @Test
  void aNodeIsGoneFromTheNewHistoryAloneAndOnlyUntilItAnswers() {
    List<Member> nodes = nodes(1, 2, List.of(Role.LOG));
    Host host =
        Host.of(
            host(nodes).config(), network.join(nodes.getFirst().rpc()), new SimpleMeterRegistry());
    var forked = new Witness("n0", true, "fork", List.of("history"), ENTRY);
    GoneNodes gone = gone(host);

    gone.announce(List.of("fork"), List.of("n1", "n2"));
    await().atMost(Duration.ofMinutes(1)).until(() -> gone.from(forked).size() == 2);
    assertThat(gone.from(witness(nodes.getFirst(), ENTRY))).isEmpty();

    byte[] followed = Versioned.write(new IncarnationTracker.Followed("history"));
    network.join(nodes.getLast().rpc()).serve(IncarnationTracker.FOLLOWED, (_, _) -> followed);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              var _ = gone.dropReturned();
              assertThat(gone.from(forked)).containsExactly("n1");
            });
    assertThat(gone(host(nodes)).from(forked)).as("after a restart").containsExactly("n1");
  }

  @Test
  void aVoterThatMissedTheLossTakesOverTheGoneNodesThatMostVotersKeep() {
    List<Member> nodes = nodes(3, 2, List.of(Role.LOG));
    var forked = new Witness("n0", true, "fork", List.of("history"), ENTRY);
    startVoterThatKeeps(nodes.get(1), "fork-n3", "fork-n4");
    startVoterThatKeeps(nodes.get(2), "fork-n3");
    GoneNodes gone = gone(host(nodes));

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              var _ = gone.learnFromVoters();
              assertThat(gone.from(forked)).containsExactly("n3");
            });
    assertThat(gone(host(nodes)).from(forked)).as("after a restart").containsExactly("n3");
  }

  private void startVoterThatKeeps(Member voter, String... flags) {
    NodeConfig own = host(List.of(voter), dir.resolve(voter.name())).config();
    Host host = Host.of(own, network.join(voter.rpc()), new SimpleMeterRegistry());
    for (String flag : flags) {
      Uncheck.run(() -> FlagFiles.of(host, "gone").add(flag));
    }
    var _ = gone(host);
  }

  @Test
  void aNodeFollowsOnlyACatalogThatHoldsAllItHasSeen() {
    CommitMarkStore ahead = marks(0);
    ahead.see(new LogPosition(3, 10));
    assertThat(ahead.follow(NEW_ERA)).isFalse();

    CommitMarkStore elsewhere = marks(1);
    assertThat(elsewhere.follow(new Lineage(List.of(), new LogPosition(2L << 20, 4)))).isTrue();
    assertThat(elsewhere.follow(NEW_ERA)).isFalse();
  }

  @Test
  void repliesRaiseMarksAndNeverCrossEras() {
    CommitMarkStore server = marks(0);
    CommitMarkStore caller = marks(1);
    HistoryTransport serving = transport(0, server);
    HistoryTransport calling = transport(1, caller);
    serving.serve("echo", (request, _) -> request);
    serving.serve(
        "overtaken",
        (request, _) -> {
          caller.follow(NEW_ERA);
          return request;
        });
    server.see(ENTRY);

    assertThat(call(calling, "echo")).containsExactly(7);
    assertThat(caller.mark().seen()).isEqualTo(ENTRY);
    assertThatThrownBy(() -> call(calling, "overtaken")).hasMessageContaining("new era");
    assertThatThrownBy(() -> call(calling, "echo")).isInstanceOf(Refusal.class);

    server.follow(NEW_ERA);
    assertThat(call(calling, "echo")).containsExactly(7);
    assertThatThrownBy(() -> call(transport(2, marks(2)), "echo"))
        .hasMessageContaining("different incarnations");
  }

  @Test
  void aCallerOfAnotherHistoryOrOfNoneNeverReachesAHandler() {
    transport(0, marks(0)).serve("echo", (request, _) -> request);
    var plain = network.join(members.get(1).rpc());
    var other = new HistoryTransport(plain, () -> Optional.of("other"), marks(1), _ -> {});

    assertThatThrownBy(() -> call(other, "echo"))
        .hasMessageContaining(
            "the caller history other, era 0, and the other history history, era 0");
    assertThatThrownBy(() -> call(plain, "echo")).hasMessageContaining("does not serve");
  }

  @Test
  void aQueryFindsTheNodesThatJoinedAndDoesNotAwaitThoseThatWereDrained() {
    Member joined = new Member("n9", members.getFirst().roles(), "rack9", "localhost", 99);
    var membership = new Membership(List.of(joined), List.of("n3", "n4", "n5"));
    var query = query(host(0), Membership.FOUNDERS);
    answer(members.get(1), LogPosition.NONE, Membership.FOUNDERS);
    assertThat(query.read(NEXT_ERA).awaited()).containsExactly("n0", "n2", "n3", "n4", "n5");

    answer(members.get(0), LogPosition.NONE, Membership.FOUNDERS);
    answer(members.get(2), LogPosition.NONE, membership);
    answer(joined, ENTRY, membership);
    Summary summary = query.read(NEXT_ERA);
    assertThat(summary.witnesses()).hasSize(4).contains(witness(joined, ENTRY));
    assertThat(summary.promised()).isEqualTo(NEXT_ERA);
    assertThat(summary.awaited()).isEmpty();
  }

  @Test
  void aQueryReadsTheMarkOfANodeThatAloneKnowsItsDrainWasUndone() {
    var drained = new Membership(List.of(), List.of("n5"), 7L);
    answer(members.get(5), ENTRY, new Membership(List.of(), List.of(), 8L));

    var query = query(host(0), drained);

    assertThat(query.read(NEXT_ERA).witnesses()).contains(witness(members.get(5), ENTRY));
  }

  @Test
  void aQueryAwaitsEveryNodeOnceALogNodeHasForgottenItsMark() {
    List<Member> nodes = nodes(5, 1, List.of(Role.LOG));
    var query = query(nodes);
    nodes.subList(1, 5).forEach(node -> answer(node, ENTRY, Membership.FOUNDERS));
    answer(nodes.get(5), LogPosition.NONE, Membership.FOUNDERS);
    assertThat(query.read(NEXT_ERA).awaited()).containsExactly("n0");

    answer(nodes.get(0), ENTRY, Membership.FOUNDERS);
    assertThat(query.read(NEXT_ERA).awaited()).isEmpty();
  }

  @Test
  void aQueryAwaitsOneOfTwoNodesThatDoNotVoteHoweverLong() {
    List<Member> nodes = nodes(3, 2, List.of(Role.SHARD));
    assertThat(
            CommitMarkQuery.indispensable(
                nodes, nodes.subList(3, 5), nodes.subList(0, 3), Set.of()))
        .isEqualTo(nodes.subList(3, 5));
    assertThat(
            CommitMarkQuery.indispensable(
                nodes, nodes.subList(4, 5), nodes.subList(0, 3), Set.of()))
        .isEmpty();
  }

  @Test
  void aLoneVoterAwaitsALoneShardNode() {
    List<Member> nodes = nodes(1, 1, List.of(Role.SHARD));
    List<Member> other = nodes.subList(1, 2);

    assertThat(CommitMarkQuery.indispensable(nodes, other, nodes.subList(0, 1), Set.of()))
        .isEqualTo(other);
  }

  @Test
  void twoNodesThatDoNotVoteGetEachMarkButOneThatIsDownIsDoneWithout() {
    List<Member> nodes = nodes(3, 2, List.of(Role.SHARD));
    Set<String> marked = ConcurrentHashMap.newKeySet();
    for (Member node : nodes) {
      network
          .join(node.rpc())
          .serve(
              CommitMarkService.WRITE,
              (Transport.Handler)
                  (_, _) -> {
                    marked.add(node.name());
                    return new byte[0];
                  });
    }
    Host host = host(nodes);
    var service = new CommitMarkService(host, () -> Reports.BLANK, new AddedNodes(host));
    CommitMarker writer = service.writer(host.transport());

    writer.write(nodes.subList(0, 3), Quorum.ofAny(3), soon());
    await().until(() -> marked.size() == 5);
    network.kill(nodes.get(4).rpc());
    assertThatCode(() -> writer.write(nodes.subList(0, 3), Quorum.ofAny(3), soon()))
        .doesNotThrowAnyException();
  }

  @Test
  void aQueryAwaitsNodesWhoseDrainWasUndoneWhateverAnOlderMembershipSays() {
    var drained = new Membership(List.of(), List.of("n3", "n4", "n5"), 7L);
    var query = query(host(0), drained);
    answer(members.get(0), LogPosition.NONE, drained);
    answer(members.get(1), LogPosition.NONE, new Membership(List.of(), List.of(), 10L));
    answer(members.get(2), LogPosition.NONE, new Membership(List.of(), List.of("n3")));
    assertThat(query.read(NEXT_ERA).awaited()).containsExactly("n3", "n4", "n5");
  }

  @Test
  void theFilesKeepTheirLayoutAndDamageToAnyByteIsFound() throws IOException {
    var files = new RecoveryFiles(dir.resolve("history/test"));
    files.write(CommitMark.BLANK);
    files.write(new CommitMark(ENTRY, NEXT_ERA));
    files.write(new Membership(List.of(), List.of("n2")));
    Path seen = files.folder().resolve("seen");
    Path membership = files.folder().resolve("roster");
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(seen)))
        .isEqualTo("01030000000000000009000000000000000000500000000000720c584d");
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(membership)))
        .isEqualTo("011f7b226a6f696e6564223a5b5d2c22647261696e696e67223a5b226e32225d7d3f27fd61");
    assertThat(files.readMembership().draining()).containsExactly("n2");

    for (Path file : List.of(seen, membership)) {
      files.verify();
      byte[] whole = Files.readAllBytes(file);
      for (int i = 0; i < whole.length; i++) {
        byte[] flipped = whole.clone();
        flipped[i] ^= (byte) (1 << (i % 8));
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, i))) {
          Files.write(file, damaged);
          assertThatThrownBy(files::verify).hasMessageContaining(file + " fails its checksum");
        }
      }
      assertThat(file.equals(seen) ? files.readMark() : files.readMembership())
          .isIn(CommitMark.BLANK, Membership.FOUNDERS);
      Files.write(file, whole);
    }

    byte[] mark = Files.readAllBytes(seen);
    Files.write(seen, Files.readAllBytes(membership));
    Files.write(membership, mark);
    assertThatThrownBy(files::verify).hasMessageContaining("holds another file's contents");
    assertThat(files.readMark()).isEqualTo(CommitMark.BLANK);
    assertThat(files.readMembership()).isEqualTo(Membership.FOUNDERS);
  }

  private void answer(Member node, LogPosition seen, Membership membership) {
    byte[] reply =
        Versioned.write(
            new CommitMarkQuery.Reply(witness(node, seen), NEXT_ERA, false, membership, null));
    network.join(node.rpc()).serve(CommitMarkQuery.METHOD, (_, _) -> reply);
  }

  private static Witness witness(Member node, LogPosition seen) {
    return new Witness(node.name(), node.has(Role.CATALOG), "history", List.of(), seen);
  }

  /// Voters that are log nodes too, and then others.
  private static List<Member> nodes(int voters, int others, List<Role> roles) {
    return IntStream.range(0, voters + others)
        .mapToObj(
            i ->
                new Member(
                    "n" + i,
                    i < voters ? List.of(Role.CATALOG, Role.LOG) : roles,
                    "d",
                    "localhost",
                    i))
        .toList();
  }

  private CommitMarkQuery query(List<Member> nodes) {
    return query(host(nodes), Membership.FOUNDERS);
  }

  private static CommitMarkQuery query(Host host, Membership known) {
    return new CommitMarkQuery(host, () -> known, () -> Reports.BLANK, gone(host), Set::of);
  }

  private static GoneNodes gone(Host host) {
    return Uncheck.get(() -> new GoneNodes(host, () -> Membership.FOUNDERS));
  }

  private Host host(List<Member> nodes) {
    return host(nodes, dir);
  }

  private Host host(List<Member> nodes, Path folder) {
    var own =
        new NodeConfig(
            "test",
            nodes.getFirst(),
            nodes,
            config.sharding(),
            "",
            false,
            folder.resolve("data"),
            folder.resolve("secrets"),
            1,
            60);
    return Host.of(own, network.join(new Address("caller", 1)), new SimpleMeterRegistry());
  }

  private byte[] call(Transport from, String method) {
    return Refusals.await(from.call(members.getFirst().rpc(), method, new byte[] {7}, soon()));
  }

  private HistoryTransport transport(int node, CommitMarkStore marks) {
    var followed = Optional.of("history");
    return new HistoryTransport(
        network.join(members.get(node).rpc()), () -> followed, marks, _ -> {});
  }

  private CommitMarkStore marks(int node) {
    return new CommitMarkStore(host(node), new RecoveryFiles(dir.resolve("history/n" + node)));
  }

  private Host host(int node) {
    var address = new Address("caller", node + 1);
    return Host.of(config, network.join(address), new SimpleMeterRegistry());
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(60));
  }
}
