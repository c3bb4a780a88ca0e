package reach.catalog.recovery.history;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.catalog.LogPosition;
import reach.catalog.recovery.Witness;
import reach.catalog.recovery.history.Vouching.Notice;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.manifest.Layout;
import reach.manifest.View;
import reach.manifest.client.CommitMarker;
import reach.manifest.client.ManifestClient;
import reach.rpc.Transport;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Saves a node's [CommitMark] and [Membership], sends the mark to log nodes, and answers other
/// nodes' writes and [CommitMarkQuery]s.
final class CommitMarkService implements AutoCloseable {
  /// A [LogPosition] in, and nothing out once it is on the log node's disk.
  static final String WRITE = "history.write-mark";

  /// As [#WRITE], with a [Notice] in. From format level 9 on.
  static final String NOTIFY = "history.notify";

  /// How many nodes that do not vote should sync each mark, where there are that many.
  private static final int OUTSIDE_COPIES = 2;

  private final Host host;
  private final Supplier<Witness> witness;
  private final RecoveryFiles files;
  private final CommitMarkStore marks;
  private final AddedNodes added;
  private final Loop saving;
  private final OutsideMark outside;
  private final Vouching vouching = new Vouching();

  /// Apart from [#saving], since it writes to what may be another disk.
  private final Loop copying;

  /// Apart from both, since it waits for the catalog.
  private final Loop marking;

  private volatile Membership membership;

  private volatile Supplier<Optional<Layout>> readLayout = Optional::empty;
  private volatile boolean copiesOutside;
  private volatile Supplier<List<Member>> active;

  /// @param host with the transport that reaches every node, whatever its incarnation
  CommitMarkService(Host host, Supplier<Witness> witness, AddedNodes added) {
    this.added = added;
    active = host.config()::founders;
    this.witness = witness;
    this.host = host;
    files = new RecoveryFiles(FlagFiles.folder(host.config()));
    marks = new CommitMarkStore(host, files);
    outside = new OutsideMark(host.config());
    if (outside.isAheadOf(marks.mark())) {
      marks.doubt();
    }
    copying = new Loop(host.scheduler(), "outside-mark");
    membership = files.readMembership();
    saving = new Loop(host.scheduler(), "commit-mark");
    marking = new Loop(host.scheduler(), "early-marks");
  }

  /// @param roles the transport of the node's roles
  void start(Transport roles, ManifestClient manifest) {
    roles.serve(WRITE, this::sync);
    roles.serve(NOTIFY, this::takeNotice);
    manifest.serveNewestMarked(roles);
    host.transport().serve(CommitMarkQuery.METHOD, this::promise);
    active = () -> manifest.layout().active();
    readLayout = manifest::layoutSinceStart;
    marks.beforeNewEra(manifest::noteNewEra);
    saving.start(() -> save(manifest));
    copying.start(() -> copiesOutside ? outside.update(marks) : Timing.CHECK_PERIOD);
    marking.start(() -> keepUp(manifest));
  }

  /// See [Witness#vouches].
  boolean vouches() {
    return vouchesAmong() != null;
  }

  private @Nullable Membership vouchesAmong() {
    return vouching.among(readLayout.get()).orElse(null);
  }

  private Duration keepUp(ManifestClient manifest) {
    try {
      if (host.config().self().has(Role.GATEWAY) && manifest.layout().marksAnswersOnThreeNodes()) {
        // Now, so that this snapshot can still be shown when fewer than three nodes are left.
        var _ = manifest.markedSnapshot(host.scheduler().after(Timing.QUICK_TIMEOUT));
      }
    } catch (Refusal _) {
      // The next turn tries again.
    }
    return Timing.UPKEEP_PERIOD;
  }

  /// From now on the mark and the membership are kept in the [MembersFolder] too.
  synchronized void keepCopiesOutside() throws IOException {
    checkFolderOutside();
    copiesOutside = true;
  }

  synchronized void checkFolderOutside() throws IOException {
    if (!copiesOutside) {
      new MembersFolder(host.config()).requireUsable();
    }
  }

  CommitMarkStore marks() {
    return marks;
  }

  /// For a node that moves on after an accepted loss. That also settles any doubt from before it.
  void giveUpMark() {
    marks.forget();
    if (outside.precedesThePromiseOf(marks.mark())) {
      marks.trust();
    }
  }

  Membership membership() {
    return membership;
  }

  /// Writes this node's own mark, which covers every commit that it has heard of: each reply raises
  /// the mark, and the node follows only a new era that includes it.
  ///
  /// @param roles the transport of the node's roles
  CommitMarker writer(Transport roles) {
    Hedger hedger = host.hedger().over(roles);
    return new CommitMarker() {
      @Override
      public void write(List<Member> candidates, Quorum quorum, Deadline deadline) {
        byte[] seen = Versioned.write(marks.mark().seen());
        var call = new Hedger.Call(WRITE, seen, Timing.DISK_HEDGE_DELAY, deadline);
        writeOutside(hedger, hedger.callQuorum(candidates, quorum, call), seen, deadline);
      }

      @Override
      public void giveNotice(
          List<Member> candidates, Quorum quorum, Layout layout, Deadline deadline) {
        byte[] notice = Versioned.write(Notice.of(layout, marks.mark().seen()));
        var call = new Hedger.Call(NOTIFY, notice, Timing.DISK_HEDGE_DELAY, deadline);
        var _ = hedger.callQuorum(candidates, quorum, call);
      }

      @Override
      public void writeOwn(Deadline deadline) {
        marks.save(deadline);
      }
    };
  }

  /// Voters' machines can go back in time together, so two others get the mark too, whatever their
  /// roles. One that is down must not stop batches, and is done without.
  private void writeOutside(Hedger hedger, List<Member> synced, byte[] seen, Deadline deadline) {
    long missing = OUTSIDE_COPIES - synced.stream().filter(node -> !node.has(Role.CATALOG)).count();
    if (missing <= 0) {
      return;
    }
    List<Member> others =
        reliedOn(active.get(), host.voters().all()).stream()
            .filter(node -> !synced.contains(node) && !hedger.isUnreachable(node))
            .toList();
    if (others.isEmpty()) {
      return;
    }
    Deadline brief = deadline.atMost(Timing.UPKEEP_PERIOD);
    try {
      hedger.callQuorum(
          others,
          Quorum.ofAny((int) Math.min(missing, others.size())),
          new Hedger.Call(WRITE, seen, Timing.DISK_HEDGE_DELAY, brief));
    } catch (Refusal _) {
      // The log nodes have the mark.
    }
  }

  /// The [#outsideKeepers], of which a new era waits for one. A lone voter does not depend on a
  /// lone gateway, since each of its restarts begins an era.
  static List<Member> reliedOn(List<Member> members, List<Member> voters) {
    List<Member> keepers = outsideKeepers(members);
    boolean holdData =
        keepers.stream().anyMatch(node -> node.has(Role.LOG) || node.has(Role.SHARD));
    return holdData || keepers.size() > 1 || voters.size() > 1 ? keepers : List.of();
  }

  /// The nodes that do not vote and are sent marks: the log nodes among them, and others if those
  /// are too few.
  static List<Member> outsideKeepers(List<Member> members) {
    List<Member> outside =
        members.stream()
            .filter(node -> !node.has(Role.CATALOG))
            .sorted(comparing(node -> !node.has(Role.LOG)))
            .toList();
    long logs = outside.stream().filter(node -> node.has(Role.LOG)).count();
    return outside.stream().limit(Math.max(logs, OUTSIDE_COPIES)).toList();
  }

  private byte[] sync(byte[] request, Deadline deadline) {
    marks.sync(Versioned.read(request, LogPosition.class), deadline);
    return new byte[0];
  }

  private byte[] takeNotice(byte[] request, Deadline deadline) {
    Notice notice = Versioned.read(request, Notice.class);
    marks.see(notice.seen());
    // In this order, a voter that reads the mark either finds the notice or has it refused.
    vouching.take(notice);
    marks.sync(notice.seen(), deadline);
    return new byte[0];
  }

  private byte[] promise(byte[] request, Deadline deadline) {
    long term = Versioned.read(request, CommitMarkQuery.Request.class).term();
    long promised = marks.promise(term, deadline).promised();
    // Read first, so that the mark covers that view.
    Membership among = vouchesAmong();
    return Versioned.write(
        CommitMarkQuery.Reply.of(witness.get(), promised, marks.mayBeOld(), membership, among));
  }

  private Duration save(ManifestClient manifest) throws IOException {
    marks.save();
    marks.saveSpare();
    boolean heard = manifest.progress().epoch() > 0 && !manifest.layoutIsOld();
    View view = manifest.layout().view();
    if (heard && copiesOutside) {
      added.copy(Membership.of(view));
      added.copy(manifest.layout().voters());
    }
    // Version 0 is the view of a node that has not heard from the catalog yet.
    if (view.version() > 0 && !Membership.of(view).equals(membership)) {
      files.write(Membership.of(view));
      membership = Membership.of(view);
    }
    return Timing.UPKEEP_PERIOD;
  }

  @Override
  public void close() {
    saving.close();
    copying.close();
    marking.close();
  }
}
