package reach.manifest;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.rpc.Refusals;
import reach.rpc.Transport;
import reach.runtime.Coalescer;
import reach.runtime.DeputyCalls;
import reach.runtime.Hedger;
import reach.runtime.Retry;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.runtime.Watermark;
import reach.sketch.SketchSpec;

/// The manifest as one node sees it. It sends commands, and remembers the newest state that any
/// outcome or bulletin has shown.
public final class ManifestClient implements ManifestReader {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestClient.class);
  private static final Duration TOKENS_TRUSTED = Duration.ofSeconds(1);

  /// The leader's round of heartbeats takes longer in a larger cluster.
  private static final int SILENCE_MILLIS_PER_NODE = 10;

  private final Catalog catalog;
  private final Transport transport;
  private final List<Member> voters;
  private final Scheduler scheduler;
  private final Hedger hedger;
  private final DeputyCalls deputies;
  private final Coalescer.Read<Head> head;
  private final Member self;
  private final CommitMarker marker;
  private final Watermark newest = new Watermark(0);
  private volatile Layout layout;
  private volatile Progress progress = Progress.START;
  private volatile Bulletin bulletin =
      new Bulletin(
          "",
          Progress.START,
          0,
          List.of(),
          false,
          "the catalog's leader has not yet checked the shards");
  private volatile Deadline bulletinExpiry;
  private volatile Deadline tokensExpiry;
  private volatile long leaderHeardNanos;
  private volatile boolean hadOutcome;
  private volatile Optional<String> lostQuorum = Optional.empty();

  public ManifestClient(NodeConfig config, Catalog catalog, Hedger hedger, CommitMarker marker) {
    this.marker = marker;
    self = config.self();
    this.catalog = catalog;
    this.hedger = hedger;
    transport = hedger.transport();
    scheduler = hedger.scheduler();
    voters = config.voters();
    deputies = new DeputyCalls(config, hedger);
    layout = Layout.first(config);
    bulletinExpiry = scheduler.after(Duration.ZERO);
    tokensExpiry = bulletinExpiry;
    leaderHeardNanos = scheduler.clock().nanos();
    head = Coalescer.sharing(scheduler, "the catalog", this::readHead);
  }

  @Override
  public Head head(Deadline deadline) {
    return retrying(deadline, Reason.UNAVAILABLE, () -> head.get(deadline));
  }

  private Head readHead() {
    Deadline expiry = scheduler.after(TOKENS_TRUSTED);
    Outcome outcome = submit(new Command.Read(), scheduler.after(Timing.ATTEMPT_TIMEOUT));
    tokensExpiry = expiry;
    return new Head(outcome.progress().snapshot(), outcome.progress().horizon(), outcome.specs());
  }

  @Override
  public List<Member> replicas(int group) {
    Layout known = layout;
    return known.named(known.placement(group).holders());
  }

  @Override
  public List<Member> shardNodes() {
    return layout.ring(Role.SHARD);
  }

  @Override
  public List<Member> gateways() {
    return layout.ring(Role.GATEWAY);
  }

  /// Makes a spec govern every later snapshot. The one in force stays if it is the same.
  public ActiveSpec activate(SketchSpec spec, Deadline deadline) {
    return changeSpec(_ -> spec, deadline);
  }

  /// As [#activate], for a change to the spec in force. If another rollout commits first, the
  /// change is made again to that one's spec, so neither undoes the other.
  public ActiveSpec changeSpec(UnaryOperator<SketchSpec> change, Deadline deadline) {
    return retrying(
        deadline,
        Reason.STALE,
        () -> {
          ActiveSpec current = head(deadline).specs().getLast();
          SketchSpec spec = change.apply(current.spec());
          if (current.spec().equals(spec)) {
            return current;
          }
          int number = current.number() + 1;
          return new ActiveSpec(
              number,
              submitAndMark(new Command.ActivateSpec(number, spec), deadline).number(),
              spec);
        });
  }

  /// The token with this secret. A new token works at once, and a revoked one for a second more.
  public Optional<Token> authenticate(String secret, Deadline deadline) {
    if (tokensExpiry.passed() || lastKnownToken(secret).isEmpty()) {
      head(deadline);
    }
    return lastKnownToken(secret);
  }

  /// As [#authenticate], for reading metrics and status, which matter most when the catalog is
  /// down.
  ///
  /// The tokens that this node last heard of are accepted while most voters are known to have
  /// stopped, since nothing can be revoked then. Voters that are slow or out of reach may be
  /// revoking.
  public Optional<Token> authenticateMonitor(String secret, Deadline deadline) {
    Optional<Token> known = lastKnownToken(secret);
    if (known.isPresent()
        && tokensExpiry.passed()
        && !(hearsLeader() && catalogAnswers(deadline))) {
      long stopped = pingVoters(deadline).values().stream().filter(Refusals::provesStopped).count();
      if (stopped > voters.size() / 2 && !layoutIsOld()) {
        return lastKnownToken(secret);
      }
    }
    return authenticate(secret, deadline);
  }

  private Optional<Token> lastKnownToken(String secret) {
    String digest = Token.digest(secret);
    return layout.view().tokens().stream().filter(t -> t.sha256().equals(digest)).findAny();
  }

  private boolean catalogAnswers(Deadline deadline) {
    try {
      head(deadline.atMost(Timing.BRIEF_TIMEOUT));
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  public List<Token> tokens(Deadline deadline) {
    head(deadline);
    return layout.view().tokens();
  }

  /// Returns the new token's secret, which cannot be had again.
  public String createToken(String name, Token.Role role, Deadline deadline) {
    var random = ByteBuffer.allocate(32);
    while (random.hasRemaining()) {
      random.putLong(scheduler.randomLong());
    }
    String secret = Base64.getUrlEncoder().withoutPadding().encodeToString(random.array());
    var token = new Token(name, role, Token.digest(secret));
    retrying(
        deadline,
        Reason.STALE,
        () -> submitAndMark(new Command.AddToken(layout.view().version(), token), deadline));
    LOG.info("Made the {} token {}", role.name().toLowerCase(Locale.ROOT), name);
    return secret;
  }

  public void revokeToken(String name, Deadline deadline) {
    Token token =
        tokens(deadline).stream()
            .filter(candidate -> candidate.name().equals(name))
            .findAny()
            .orElseThrow(() -> new Refusal(Reason.NOT_FOUND, "there is no token named " + name));
    submitAndMark(new Command.RevokeToken(token), deadline);
    LOG.info("Revoked the token {}", name);
    // A status takes a round of heartbeats. So every node in reach knows that its tokens are old,
    // even if the voters stop before it can fetch the new ones.
    try {
      askLeader(
          ClusterStatus.METHOD,
          Versioned.write(new Command.Read()),
          deadline.atMost(Timing.BRIEF_TIMEOUT));
    } catch (Refusal refusal) {
      LOG.info("not every node has been told of a revocation yet: {}", refusal.detail());
    }
  }

  /// Starts moving all data off a node. [#status] tells when it is drained.
  public void drain(String node, Deadline deadline) {
    retrying(
        deadline,
        Reason.STALE,
        () -> {
          head(deadline);
          Layout known = layout;
          if (!ViewChanges.drain(known, node).equals(known.view())) {
            ViewChanges.requireLiveSuccessors(known, node, down(deadline));
          }
          return submitAndMark(
              new Command.SetDraining(known.view().version(), node, true), deadline);
        });
  }

  /// Lets a drained node hold data again.
  public void undrain(String node, Deadline deadline) {
    retrying(
        deadline,
        Reason.STALE,
        () ->
            submitAndMark(new Command.SetDraining(layout.view().version(), node, false), deadline));
  }

  private Set<String> down(Deadline deadline) {
    return status(deadline).nodes().stream()
        .filter(node -> !node.alive())
        .map(ClusterStatus.Node::name)
        .collect(Collectors.toSet());
  }

  /// The leader's view of the cluster. Without a leader it refuses, and names the silent voters.
  public ClusterStatus status(Deadline deadline) {
    if (!catalogAnswers(deadline)) {
      List<String> silent = List.copyOf(pingVoters(deadline).keySet());
      if (silent.size() > voters.size() / 2 || !hearsLeader()) {
        throw new Refusal(Reason.UNAVAILABLE, describeOutage(silent));
      }
    }
    byte[] request = Versioned.write(new Command.Read());
    return retrying(
        deadline,
        Reason.UNAVAILABLE,
        () ->
            Versioned.read(
                askLeader(ClusterStatus.METHOD, request, deadline), ClusterStatus.class));
  }

  /// Finds out whether this node is cut off from the catalog, and returns when to look again. An
  /// election, a slow leader or one that is reached only through a follower is not that.
  public Duration checkQuorum() {
    Deadline deadline = scheduler.after(Timing.ATTEMPT_TIMEOUT);
    if (leaderSilence().compareTo(Timing.BRIEF_TIMEOUT.dividedBy(2)) > 0
        && !catalogAnswers(deadline)) {
      Set<String> silent = pingVoters(deadline).keySet();
      synchronized (this) {
        boolean lost =
            silent.size() > voters.size() / 2
                && leaderSilence().compareTo(Timing.BRIEF_TIMEOUT) > 0;
        lostQuorum =
            lost
                ? Optional.of(
                    "this gateway cannot reach most of the catalog's voters: %s. Try another gateway."
                        .formatted(String.join(", ", silent)))
                : Optional.empty();
      }
    }
    return Retry.LATER;
  }

  /// Why waiting for the catalog is useless, from when [#checkQuorum] finds so until the leader is
  /// next heard.
  public Optional<String> lostQuorum() {
    return lostQuorum;
  }

  /// The voters that do not answer, with the cause for each.
  private Map<String, Refusal> pingVoters(Deadline deadline) {
    Deadline brief = deadline.atMost(Timing.BRIEF_TIMEOUT);
    var pings = voters.stream().map(voter -> transport.ping(voter.rpc(), brief)).toList();
    var silent = new LinkedHashMap<String, Refusal>();
    for (int i = 0; i < voters.size(); i++) {
      try {
        scheduler.get(pings.get(i), brief, "a voter");
      } catch (Refusal cause) {
        silent.put(voters.get(i).name(), cause);
      }
    }
    return silent;
  }

  private String describeOutage(List<String> silent) {
    return silent.isEmpty()
        ? "the catalog has no leader, though every voter runs. Their logs say what they wait for."
        : "the catalog has no leader: of its %d voters, %s %s not answer. Start them."
            .formatted(
                voters.size(), String.join(", ", silent), silent.size() == 1 ? "does" : "do");
  }

  /// Commits a command, and rethrows the manifest's refusal of it.
  public Outcome submit(Command command, Deadline deadline) {
    byte[] request = Versioned.write(new Envelope(layout.view().version(), command));
    Outcome outcome = Versioned.read(catalog.submit(request, deadline), Outcome.class);
    learn(outcome.progress(), Optional.ofNullable(outcome.view()));
    hadOutcome = true;
    if (outcome.refused() != null) {
      throw new Refusal(outcome.refused(), outcome.detail());
    }
    return outcome;
  }

  /// What would become of a request now, so that a gateway can answer a retry before it makes
  /// checks of its own. It rethrows a refusal, and marks the commit that a replay is about to
  /// acknowledge.
  public Outcome judge(ChangeRequest request, Deadline deadline) {
    Outcome outcome = submit(new Command.Judge(request), deadline);
    Verdict verdict = outcome.verdicts().getFirst();
    if (verdict.refused() != null) {
      throw new Refusal(verdict.refused(), verdict.detail());
    }
    if (verdict.firstSnapshot() > 0) {
      markCommits(deadline);
    }
    return outcome;
  }

  /// The committed blocks after a snapshot, from the leader's memory.
  public BlockPage page(long after, Deadline deadline) {
    byte[] request = Versioned.write(new BlockPage.Request(after));
    return deputies.ask(
        new Hedger.Call(BlockPage.DEPUTY_METHOD, request, Timing.RELAY_HEDGE_DELAY, deadline),
        BlockPage::fromBytes,
        () -> pageFromLeader(after, deadline));
  }

  /// As [#page], but never through a deputy.
  public BlockPage pageFromLeader(long after, Deadline deadline) {
    byte[] request = Versioned.write(new BlockPage.Request(after));
    return BlockPage.fromBytes(askLeader(BlockPage.METHOD, request, deadline));
  }

  /// Has three log nodes sync a mark of every commit that this node has heard of. No batch is
  /// acknowledged before this returns. It retries until the deadline.
  public void markCommits(Deadline deadline) {
    try {
      Retry.until(
          scheduler,
          deadline,
          Retry.LATER,
          _ -> true,
          () -> {
            writeMark(deadline);
            return true;
          });
    } catch (Refusal refusal) {
      throw new Refusal(
          Reason.UNAVAILABLE, "too few log nodes can mark a commit: " + refusal.detail());
    }
  }

  /// Commits an operator's change, and marks it if it can. An operator must be able to act on a
  /// cluster that is short of log nodes.
  private Outcome submitAndMark(Command command, Deadline deadline) {
    Outcome outcome = submit(command, deadline);
    try {
      writeMark(deadline);
    } catch (Refusal refusal) {
      LOG.warn("too few log nodes have marked a change: {}", refusal.detail());
    }
    return outcome;
  }

  /// Each gateway starts at its own place in the ring of log nodes. Voters come last, since a
  /// backup of their machines takes the mark back too.
  private void writeMark(Deadline deadline) {
    Layout known = layout;
    List<Member> gateways = known.ring(Role.GATEWAY);
    int place = Math.max(0, gateways.indexOf(self));
    List<Member> logs =
        known.ringFrom(Role.LOG, place, Math.max(1, gateways.size())).stream()
            .sorted(Comparator.comparing(log -> log.has(Role.CATALOG)))
            .toList();
    marker.write(silentLast(logs), known.copies(Role.LOG), deadline.atMost(Timing.BRIEF_TIMEOUT));
  }

  /// Calls a method that only the catalog's leader answers. It refuses if every voter does.
  public byte[] askLeader(String method, byte[] request, Deadline deadline) {
    return hedger.callOne(
        leaderFirst(), new Hedger.Call(method, request, Timing.LEADER_HEDGE_DELAY, deadline));
  }

  /// The voters, with the last known leader first.
  public List<Member> leaderFirst() {
    String leader = bulletin.leader();
    return voters.stream()
        .sorted(Comparator.comparing((Member voter) -> !voter.name().equals(leader)))
        .toList();
  }

  /// Takes in a heartbeat from the leader.
  public void hear(Bulletin news) {
    learn(news.progress(), Optional.empty());
    bulletin = news;
    bulletinExpiry = scheduler.after(Timing.MAX_HEARTBEAT_GAP);
  }

  private synchronized void learn(Progress seen, Optional<View> view) {
    view.filter(v -> v.version() > layout.view().version()).ifPresent(v -> layout = layout.with(v));
    progress = progress.latest(seen);
    newest.raise(seen.snapshot());
    lostQuorum = Optional.empty();
    leaderHeardNanos = scheduler.clock().nanos();
  }

  /// The time since the last heartbeat or commit, or since this client was made.
  public Duration leaderSilence() {
    return Duration.ofNanos(scheduler.clock().nanos() - leaderHeardNanos);
  }

  /// False once the leader has been silent for longer than an election or a slow round explains.
  public boolean hearsLeader() {
    long extraMillis = (long) SILENCE_MILLIS_PER_NODE * layout.members().size();
    return leaderSilence().compareTo(Timing.MAX_HEARTBEAT_GAP.plusMillis(extraMillis)) < 0;
  }

  /// Why a batch must not be acknowledged now, as the leader last said.
  public Optional<String> unservable() {
    return Optional.ofNullable(bulletin.unservable());
  }

  /// Returns once batches may be acknowledged. It waits a few seconds at most, which covers the
  /// leader's first rounds after a start, and then refuses with the cause.
  public void awaitServable(Deadline deadline) {
    retrying(
        deadline.atMost(Timing.MAX_HEARTBEAT_GAP),
        Reason.UNAVAILABLE,
        () -> {
          String cause = bulletin.unservable();
          if (cause != null) {
            throw new Refusal(Reason.UNAVAILABLE, "batches are refused, because " + cause);
          }
          return true;
        });
  }

  /// Whether the leader has told of a newer layout, which the next [#head] would bring.
  public boolean layoutIsOld() {
    return layout.view().version() < bulletin.viewVersion();
  }

  /// The newest layout heard of.
  public Layout layout() {
    return layout;
  }

  /// The newest progress heard of.
  public Progress progress() {
    return progress;
  }

  /// As [#progress], but sure to include all that was committed before this process started. A
  /// heartbeat does not show that, since it may come from a deposed leader.
  public Progress progressSinceStart(Deadline deadline) {
    if (!hadOutcome) {
      head(deadline);
    }
    return progress;
  }

  /// The newest snapshot that this node knows to exist. Whoever learns of one may raise it.
  public Watermark newest() {
    return newest;
  }

  /// Whether the leader has lately asked writers to wait for the shards.
  public boolean backedUp() {
    return bulletin.backedUp() && !bulletinExpiry.passed();
  }

  /// These log nodes in their order, but with those that the leader cannot reach last.
  public List<Member> silentLast(List<Member> logs) {
    List<String> silent = bulletin.silentLogs();
    return logs.stream().sorted(Comparator.comparing(log -> silent.contains(log.name()))).toList();
  }

  private <T> T retrying(Deadline deadline, Reason passing, Supplier<T> attempt) {
    return Retry.until(scheduler, deadline, Retry.SOON, passing::equals, attempt);
  }
}
