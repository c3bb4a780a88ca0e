package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.catalog.Era;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.Witness;
import reach.catalog.recovery.history.DivergenceDetector.Reply;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.manifest.History;
import reach.manifest.View;
import reach.manifest.client.CommitMarker;
import reach.manifest.client.ManifestClient;
import reach.rpc.IncarnationTransport;
import reach.rpc.Transport;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.RelayedVoterCall;
import reach.runtime.Stamps;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Keeps one node in step with the catalog's [reach.cluster.Incarnation], by polling the leader.
///
/// A blank disk takes the catalog's history. Any other keeps its own, and reports an [#obstacle] if
/// the catalog's differs. Safety does not depend on noticing that in time, because [#transport]
/// lets no call pass between incarnations.
public final class IncarnationTracker implements AutoCloseable {
  /// Answered by every node with [Followed].
  static final String FOLLOWED = "history.followed";

  /// As [#FOLLOWED], and has the node poll the leader now.
  static final String WAKE = "history.wake";

  /// Begins the refusal of a voter that waits for other nodes.
  static final String A_VOTER_WAITS = "A voter waits: ";

  private static final Logger LOG = LoggerFactory.getLogger(IncarnationTracker.class);
  private static final int SETTLED_MILLIS_PER_NODE = 50;
  private static final int TROUBLED_MILLIS_PER_NODE = 10;
  private static final String SEE = " See docs/catalog.md, \"Histories\".";

  /// Begins the cause of a node that has not heard of any founding.
  public static final String BLANK =
      "the catalog is blank, and waits for an operator. If this is a new cluster, run `reach init --dir D`. If it has held data, restore the voters' disks instead.";

  /// @param id empty if the node follows none
  record Followed(String id) {}

  /// Finds the newest snapshot that any replica on this node's disk holds.
  @FunctionalInterface
  public interface StoredSnapshot {
    long find() throws IOException;
  }

  private final Host host;
  private final IncarnationTransport network;
  private final FlagFiles follows;
  private final FlagFiles next;
  private final FlagFiles split;
  private final FlagFiles ended;
  private final AddedNodes added;
  private final VoterNews news;
  private final CommitMarkService service;
  private final CommitMarkStore marks;
  private final RelayedVoterCall voters;
  private final Loop loop;
  private volatile Stamps stamps = Stamps.NONE;
  private final CompletableFuture<String> followed = new CompletableFuture<>();

  /// The newest snapshot in this node's replicas, if at the start that was too new for the next
  /// history.
  private long strandedAt;

  private volatile boolean startedInAHistory;

  /// Whether the last reply left out something that this node has seen.
  private boolean excluded;

  /// The history that the catalog has gone on to from this node's, if that is another, and those
  /// that it has left behind.
  private record Succession(Optional<String> next, List<String> ended) {}

  private volatile Succession succession = new Succession(Optional.empty(), List.of());
  private volatile Optional<String> obstacle = Optional.empty();
  private volatile Optional<String> voterObstacle = Optional.empty();
  private volatile Optional<String> voterWaits = Optional.empty();
  private volatile Optional<String> catalogWaits = Optional.empty();

  private IncarnationTracker(Host host, IncarnationTransport network) throws IOException {
    this.network = network;
    this.host = host;
    follows = FlagFiles.of(host, "follows");
    next = FlagFiles.of(host, "next");
    split = FlagFiles.of(host, "split");
    ended = FlagFiles.of(host, "ended");
    added = new AddedNodes(host);
    news = new VoterNews(host, this::witness, follows.list().isEmpty());
    service = new CommitMarkService(host, this::witness, added);
    marks = service.marks();
    voters = new RelayedVoterCall(host, DivergenceDetector.METHOD);
    loop = Loop.onEveryNode(host, "history");
  }

  /// Call this before any role starts. It does not wait for other nodes.
  ///
  /// @param host with `network` as its transport
  public static IncarnationTracker start(
      Host host, IncarnationTransport network, StoredSnapshot stored) throws IOException {
    var node = new IncarnationTracker(host, network);
    // One that joins or leaves must run, if only to hear that the change was taken back.
    if (host.voters().get().keeps(host.name())) {
      node.prepareToVote();
    }
    node.adoptNextHistory(stored);
    node.readSuccession();
    node.follows.list().stream().findFirst().ifPresent(node.followed::complete);
    node.startedInAHistory = node.followed.isDone();
    node.stamps = new MarkStamps(node.marks, node::history);
    node.news.serve();
    host.transport().serve(FOLLOWED, (_, _) -> node.describe());
    host.transport()
        .serve(
            WAKE,
            (_, _) -> {
              node.loop.wake();
              return node.describe();
            });
    node.loop.start(node::step);
    return node;
  }

  /// Checks a stopped node's files and changes nothing. Refuses as `DAMAGED`, naming the file.
  public static void verify(NodeConfig config) throws IOException {
    new RecoveryFiles(FlagFiles.folder(config)).verify();
    new MembersFolder(config).verify();
  }

  /// Call this before the node's voter starts. It fails if the node cannot keep a [MembersFolder].
  public void prepareToVote() throws IOException {
    service.keepCopiesOutside();
  }

  /// Fails as [#prepareToVote] would, and leaves the node as it is.
  public void checkFitToVote() throws IOException {
    service.checkFolderOutside();
  }

  VoterNews voterNews() {
    return news;
  }

  /// Starts saving the node's commit mark, and serving it to others. Call this once.
  public void serveMarks(ManifestClient manifest) {
    service.start(transport(), manifest);
  }

  /// Writes this node's commit mark to log nodes.
  public CommitMarker markWriter() {
    return service.writer(transport());
  }

  /// Reads every node's commit mark, for this node's voter.
  ///
  /// @param checkpointed the voter's own view, which stands in for a lost or damaged membership
  public CommitMarkQuery markReader(
      Supplier<View> checkpointed, GoneNodes gone, StoppedNodes stopped) {
    return new CommitMarkQuery(
        host,
        () -> membership().union(Membership.of(checkpointed.get())),
        this::witness,
        gone,
        stopped::names);
  }

  /// For this node's voter. Call this once.
  public GoneNodes readGoneNodes() throws IOException {
    return new GoneNodes(host, this::membership);
  }

  /// For this node's voter. Call this once.
  public StoppedNodes watchStoppedNodes() throws IOException {
    return new StoppedNodes(host, () -> membership().all(host.config().founders()));
  }

  /// Those of the nodes that answer, whatever their incarnation.
  static Set<String> answering(Broadcast broadcast, List<Member> nodes) {
    return broadcast.call(nodes, FOLLOWED, _ -> Map.of(), Followed.class).keySet();
  }

  /// Every node that this one knows to have joined, from any source.
  Membership membership() {
    return service.membership().union(added.known());
  }

  private Witness witness() {
    Succession known = succession;
    // Read first, so that the mark is from after the read of the catalog.
    boolean vouches = service.vouches() && known.next().isEmpty();
    var witness =
        new Witness(
            host.name(),
            host.voters().includesSelf(),
            known.next().orElse(followed.getNow("")),
            known.ended(),
            known.next().isPresent() ? LogPosition.NONE : marks.mark().seen(),
            followed.isDone() ? news.stored() : news.kept());
    return vouches ? witness.vouching() : witness;
  }

  private void readSuccession() throws IOException {
    Optional<String> successor =
        next.list().stream().findFirst().map(flag -> flag.substring(0, flag.indexOf('-')));
    var over = new TreeSet<>(ended.list());
    if (successor.isPresent()) {
      over.addAll(follows.list());
    }
    succession = new Succession(successor, List.copyOf(over));
  }

  /// Takes in why this node's voter must stay out, and for whom it waits.
  void noteVoter(Optional<String> astray, Optional<String> waiting) {
    voterObstacle = astray.map(text -> text + SEE);
    voterWaits = waiting;
  }

  /// For whom this node's voter waits, if it has been waiting for a while.
  public Optional<String> voterWaits() {
    return voterWaits;
  }

  /// For whom the voters wait, if that leaves them without a leader. Never blocks.
  public Optional<String> catalogWaits() {
    return catalogWaits;
  }

  /// What the node's roles must call and serve through.
  public Transport transport() {
    return transport(_ -> {});
  }

  Transport transport(Consumer<String> guard) {
    return new HistoryTransport(network, this::history, marks, guard);
  }

  public Stamps stamps() {
    return stamps;
  }

  CommitMarkStore marks() {
    return marks;
  }

  /// The id of the history that this node follows, once it has one. Never blocks.
  public Optional<String> history() {
    return Optional.ofNullable(followed.getNow(null));
  }

  /// Whether the disk already belonged to a history when the node started.
  boolean startedInAHistory() {
    return startedInAHistory;
  }

  /// Why this node cannot take part until an operator steps in.
  public Optional<String> obstacle() {
    return obstacle.or(() -> voterObstacle);
  }

  private byte[] describe() {
    return Versioned.write(new Followed(followed.getNow("")));
  }

  /// Moves the disk on after an accepted loss, unless its replicas hold snapshots that were lost.
  private void adoptNextHistory(StoredSnapshot stored) throws IOException {
    for (String flag : next.list()) {
      int dash = flag.indexOf('-');
      long newest = stored.find();
      if (newest <= Long.parseLong(flag.substring(dash + 1))) {
        service.giveUpMark();
        for (String over : follows.list()) {
          if (!flag.startsWith(over)) {
            ended.add(over);
          }
        }
        follows.set(flag.substring(0, dash));
        next.remove(flag);
      } else {
        strandedAt = newest;
      }
    }
  }

  private Duration step() throws IOException {
    CommitMark mark = marks.mark();
    long era = mark.seen().era();
    var request =
        new DivergenceDetector.Request(
            followed.getNow(""),
            era,
            Era.of(mark.promised()) > era ? mark.promised() : 0,
            excluded ? new DivergenceDetector.Claim(host.name(), mark.seen()) : null);
    try {
      Reply reply = Versioned.read(voters.ask(Versioned.write(request)), Reply.class);
      catalogWaits = Optional.empty();
      excluded = !accept(reply, mark.seen());
      if (reply.history() == null) {
        introduceIfAdded();
        askForVoters();
      }
      if (excluded) {
        return request.claim() == null ? Duration.ZERO : Timing.CHECK_PERIOD;
      }
      if (followed.isDone() && obstacle.isEmpty()) {
        return spread(Timing.CHECK_PERIOD, SETTLED_MILLIS_PER_NODE);
      }
    } catch (Refusal noLeader) {
      LOG.debug("no answer from the leader: {}", noLeader.detail());
      catalogWaits =
          voterWaits
              .map(A_VOTER_WAITS::concat)
              .or(
                  () ->
                      Optional.of(noLeader.detail())
                          .filter(text -> text.startsWith(A_VOTER_WAITS)));
      // The voters may be restarting on other disks, so what they last said no longer stands.
      report(Optional.empty());
      introduceIfAdded();
      askForVoters();
    }
    return followed.isDone()
        ? spread(Timing.CHECK_PERIOD, TROUBLED_MILLIS_PER_NODE)
        : spread(Timing.URGENT_PERIOD, 1);
  }

  private void askForVoters() {
    news.askAround(
        () ->
            membership()
                .union(new Membership(host.config().added(), List.of()))
                .all(host.config().founders()));
  }

  /// See [AddedNodes#wasRetired].
  boolean wasRetired(String node) {
    return added.wasRetired(node);
  }

  /// The voters may be on disks that know nothing of this node.
  private void introduceIfAdded() {
    if (followed.isDone() && isAdded()) {
      added.introduceSelf();
    }
  }

  private boolean isAdded() {
    return !host.config().founders().contains(host.config().self())
        && !service.membership().draining().contains(host.name());
  }

  /// Nodes poll less often in a larger cluster, which bounds the leader's load.
  private Duration spread(Duration period, long millisPerNode) {
    return period.plusMillis(millisPerNode * host.config().founders().size());
  }

  /// Acts on the leader's reply. Returns false if the catalog may lack something that this node has
  /// seen, and not know it.
  private boolean accept(Reply reply, LogPosition seenBefore) throws IOException {
    History current = reply.history();
    Lineage lineage = reply.lineage();
    if (followed.isDone()) {
      follows.set(followed.resultNow());
    }
    if (current == null || lineage == null) {
      report(Optional.ofNullable(reply.loss()).or(() -> blankCatalog(reply)));
      return true;
    }
    if (!followed.isDone()) {
      marks.forget();
      news.adopt(
          reply.voters(),
          () -> {
            follows.set(current.id());
            followed.complete(current.id());
          });
    } else if (reply.voters() != null && current.includes(followed.resultNow())) {
      news.learn(reply.voters());
    }
    boolean same = current.id().equals(followed.resultNow());
    boolean included = same ? marks.follow(lineage) : lineage.includes(marks.mark().seen());
    // Within one era, the node may simply have seen more since it asked.
    included |= same && seenBefore.era() == lineage.head().era() && lineage.includes(seenBefore);
    if (same && reply.loss() != null) {
      split.set(current.id());
    }
    report(
        compare(current, included, reply.servable()).or(() -> Optional.ofNullable(reply.loss())));
    if (!current.includes(followed.resultNow())) {
      // The catalog may have been founded without asking this node.
      return !isAdded();
    }
    return included || !same;
  }

  private void noteAncestors(History current) throws IOException {
    for (History.Ancestor ancestor : current.ancestors()) {
      if (!succession.ended().contains(ancestor.id())) {
        ended.add(ancestor.id());
      }
    }
    if (!current.ancestors().isEmpty()) {
      readSuccession();
    }
  }

  /// A node that follows a history never asks for `init`. The leader will soon name it.
  private Optional<String> blankCatalog(Reply reply) {
    return Optional.ofNullable(reply.survivor())
        .map(
            "the catalog has lost its data, and will not start afresh because %s still holds some of the cluster's. Restore the voters' disks, or empty every node's, run `reach init` and load the data again."
                ::formatted)
        .or(() -> followed.isDone() ? Optional.empty() : Optional.of(awaitsInit()));
  }

  private String awaitsInit() {
    return BLANK + voterWaits.map(" Besides, %s"::formatted).orElse("");
  }

  private Optional<String> compare(History current, boolean included, boolean servable)
      throws IOException {
    String id = followed.resultNow();
    if (current.id().equals(id)) {
      noteAncestors(current);
      return Optional.empty();
    }
    Optional<History.Ancestor> shared = current.ancestor(id);
    if (shared.isEmpty()) {
      return Optional.of(
          "%s belongs to history %s, but the catalog is in %s and knows nothing of its data. Keep its data folder, and restore the voters' disks that go with it. Only if that data is not wanted, move the folder away and restart the node."
              .formatted(host.name(), id, current.id()));
    }
    // If the catalog once went on from old disks in this history, it used snapshot numbers twice.
    // This node's snapshots may then be the lost ones, so none of them counts as shared.
    long through = split.list().contains(id) && !included ? 0 : shared.get().throughSnapshot();
    next.set(current.id() + "-" + through);
    noteAncestors(current);
    return Optional.of(
        strandedAt > through
            ? "%s holds snapshot %d, but the catalog lost everything after snapshot %d. %s"
                .formatted(
                    host.name(),
                    strandedAt,
                    through,
                    servable
                        ? "Other nodes hold every shard. To give up its replicas, stop it, move its data/shards folder away and start it."
                        : DivergenceDetector.KEEP_DATA)
            : "the catalog has accepted a loss and goes on from snapshot %d. Restart %s."
                .formatted(through, host.name()));
  }

  private void report(Optional<String> cause) {
    Optional<String> message = cause.map(text -> text + SEE);
    if (!message.equals(obstacle)) {
      // Every new cluster is blank for a while.
      message.ifPresent(cause.orElse("").startsWith(BLANK) ? LOG::warn : LOG::error);
    }
    obstacle = message;
  }

  @Override
  public void close() {
    loop.close();
    service.close();
  }
}
