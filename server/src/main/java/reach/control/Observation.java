package reach.control;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.manifest.Progress;
import reach.manifest.Regrouping;
import reach.manifest.Restore;
import reach.manifest.Spools;
import reach.manifest.machine.ManifestMachine;
import reach.shard.ShardReport;

/// The manifest at the start of a round, and what the nodes then said.
///
/// @param answers by node, from those that answered in this round
/// @param recentSnapshot the newest of a few seconds ago; a replica that has it has caught up
/// @param lostThrough the newest snapshot whose block every holder says that it lacks, or 0. The
///   log cannot bring a replica that is older up to date.
record Observation(
    ManifestMachine.State manifest,
    Map<String, Heartbeat.Report> answers,
    long recentSnapshot,
    long lostThrough,
    Pace.Marks pace) {

  Observation(
      ManifestMachine.State manifest, Map<String, Heartbeat.Report> answers, long recentSnapshot) {
    this(
        manifest,
        answers,
        recentSnapshot,
        new Observation(manifest, answers, recentSnapshot, 0, Pace.Marks.NONE).newestLostBlock(),
        Pace.Marks.NONE);
  }

  Observation with(Pace.Marks marks) {
    return new Observation(manifest, answers, recentSnapshot, lostThrough, marks);
  }

  private long newestLostBlock() {
    return answers.keySet().stream()
        .flatMap(node -> log(node).stream())
        .flatMap(log -> log.lacking().stream())
        .distinct()
        .filter(this::isLost)
        .reduce(0L, Math::max);
  }

  /// A holder that is silent may have the block.
  private boolean isLost(long snapshot) {
    BlockPage page = manifest.kept();
    int index = page.countThrough(snapshot) - 1;
    if (index < 0 || page.snapshotAt(index) != snapshot) {
      return false;
    }
    Block block = page.blocks().get(index);
    return block.addsPairs()
        && block.holders().stream()
            .allMatch(node -> log(node).filter(l -> l.lacking().contains(snapshot)).isPresent());
  }

  /// Whether an empty replica can get all that it needs from the log.
  boolean logRebuilds(int group) {
    return Restore.isOrigin(manifest.floor(group)) && lostThrough == 0 && !isBeingBuilt(group);
  }

  /// The lost block that replicas should stop waiting for, since every group has a copy that is
  /// past it; or 0.
  long copyInsteadThrough() {
    return lostThrough > 0 && servedGroups().noneMatch(group -> copies(group).isEmpty())
        ? lostThrough
        : 0;
  }

  /// Whether a node's replica of a group waits for a block that no log node has.
  boolean isStranded(String node, int group) {
    return claim(node, group).filter(claim -> claim.applied() < lostThrough).isPresent();
  }

  Layout layout() {
    return manifest.layout();
  }

  Progress progress() {
    return manifest.progress();
  }

  /// The snapshot at which the cluster was last empty.
  long origin() {
    Restore restore = layout().view().restore();
    return restore == null ? 0 : restore.origin();
  }

  IntStream groups() {
    return layout().groups();
  }

  IntStream servedGroups() {
    return layout().servedGroups();
  }

  boolean isBeingBuilt(int group) {
    return layout().sets().isBeingBuilt(group);
  }

  /// See [Regrouping#isInterrupted].
  Optional<Regrouping> interrupted() {
    return Optional.ofNullable(layout().sets().regrouping())
        .filter(regrouping -> regrouping.isInterrupted(progress().horizon()));
  }

  boolean isInterrupted(int group) {
    return isBeingBuilt(group) && interrupted().isPresent();
  }

  /// Whether the log cannot rebuild a group, and no holder is left that could serve it.
  boolean isOrphaned(int group, Set<String> gone) {
    Predicate<ShardReport> hasNone = shard -> !shard.starting() && shard.claim(group).isEmpty();
    return !logRebuilds(group)
        && copies(group).isEmpty()
        && layout().placement(group).holders().stream()
            .allMatch(
                node ->
                    gone.contains(node)
                        || isStranded(node, group)
                        || shard(node).filter(hasNone).isPresent());
  }

  /// The nodes, holders or not, with a folder of a group that may be of use.
  List<String> finders(int group, Set<String> gone) {
    return layout().members().stream()
        .map(Member::name)
        .filter(node -> !gone.contains(node) && !isStranded(node, group))
        .filter(node -> shard(node).filter(shard -> shard.mayHaveCopy(group)).isPresent())
        .toList();
  }

  long boot(String node) {
    return manifest.boots().getOrDefault(node, 0L);
  }

  /// A node's answer, if it was made under its current boot number.
  Optional<Heartbeat.Report> report(String node) {
    return Optional.ofNullable(answers.get(node))
        .filter(report -> report.boot() > 0 && report.boot() == boot(node));
  }

  /// A log node's answer, if it has checked its files since it started.
  Optional<LogNode.Report> log(String node) {
    return report(node).map(Heartbeat.Report::log).filter(log -> log.auditedEpoch() >= boot(node));
  }

  boolean hasAllBlocks(String node) {
    return log(node).filter(log -> log.missing() == 0).isPresent();
  }

  /// Whether a log node can be relied on for its blocks, and for more.
  boolean keepsBlocks(String node) {
    return hasAllBlocks(node) && log(node).filter(LogNode.Report::diskFailing).isEmpty();
  }

  /// Whether a node says that its disk fails or hangs, even if it cannot get as far as an audit.
  boolean hasFailingDisk(String node) {
    Optional<Heartbeat.Report> answer = Optional.ofNullable(answers.get(node));
    return answer.map(Heartbeat.Report::log).filter(LogNode.Report::diskFailing).isPresent()
        || answer.map(Heartbeat.Report::diskFull).orElse(false)
        || answer.map(Heartbeat.Report::shard).filter(ShardReport::diskFailing).isPresent();
  }

  Optional<ShardReport> shard(String node) {
    return report(node).map(Heartbeat.Report::shard);
  }

  boolean hasWorkingShardDisk(String node) {
    return shard(node).filter(shard -> !shard.diskFailing()).isPresent();
  }

  /// What a node says of its replica of a group, if it has one open.
  Optional<ShardReport.Claim> claim(String node, int group) {
    return shard(node).flatMap(shard -> shard.claim(group));
  }

  /// A copy that is verified and, with the log, holds everything durably.
  Optional<ShardReport.Claim> copy(String node, int group) {
    return claim(node, group)
        .filter(claim -> claim.verified() && claim.flushed() >= manifest.floor(group))
        .filter(claim -> claim.flushed() >= lostThrough);
  }

  /// The holders' copies of a group.
  List<ShardReport.Claim> copies(int group) {
    return layout().placement(group).holders().stream()
        .flatMap(node -> copy(node, group).stream())
        .toList();
  }

  /// Whether a node that keeps the group is still opening its replicas, or checking this one.
  boolean isStarting(int group) {
    return layout().placement(group).keepers().stream()
        .flatMap(node -> shard(node).stream())
        .anyMatch(
            shard -> shard.starting() || shard.claim(group).filter(c -> !c.verified()).isPresent());
  }

  /// The snapshot of a group's middle copy, or the better of two. Replicas that are being verified
  /// or converted count while there is no other.
  OptionalLong middleApplied(int group) {
    List<ShardReport.Claim> copies = copies(group);
    List<ShardReport.Claim> unverified =
        layout().placement(group).holders().stream()
            .flatMap(node -> claim(node, group).stream())
            .filter(claim -> !claim.verified())
            .toList();
    long[] applied =
        (copies.isEmpty() ? unverified : copies)
            .stream().mapToLong(ShardReport.Claim::applied).sorted().toArray();
    return applied.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(applied[applied.length / 2]);
  }

  /// The size of the log's blocks after one snapshot, through another. Those that spools have
  /// replaced count as they were.
  long bytesBetween(long after, long through) {
    BlockPage rest = manifest.log().from(after);
    Spools spools = manifest.spools();
    return Math.max(0, spools.replacedBytesAfter(after) - spools.replacedBytesAfter(through))
        + rest.blocks().stream().limit(rest.countThrough(through)).mapToLong(Block::bytes).sum();
  }

  /// How many blocks follow a snapshot, or did before spools replaced them.
  long blocksAfter(long snapshot) {
    return manifest.spools().from(snapshot).stream()
            .mapToLong(spool -> spool.blocksAfter(snapshot))
            .sum()
        + manifest.log().from(snapshot).blocks().size();
  }

  /// What a copy of a group takes on disk. With none it is 0, unless it is yet to be built.
  long bytesOf(int group) {
    return copies(group).stream()
        .mapToLong(ShardReport.Claim::bytes)
        .max()
        .orElseGet(() -> isBeingBuilt(group) ? shareOfANewGroup(this::bytesOf) : 0);
  }

  /// What a group that is being built will have of something that the serving groups have.
  long shareOfANewGroup(IntToLongFunction amount) {
    GroupSets sets = layout().sets();
    return sets.serving().groups().mapToLong(amount).sum() / sets.all().getLast().size();
  }

  /// A target must have room for a tenth more than the group takes, as it grows during the copy.
  long roomFor(int group) {
    long bytes = bytesOf(group);
    return bytes + bytes / 10;
  }

  /// Whether a node has tried to copy a group, and found too little room or [#cannotCopy] it.
  boolean lacksRoom(String node, int group) {
    return shard(node).filter(shard -> shard.withoutRoom().contains(group)).isPresent();
  }

  /// Whether a node keeps failing to copy a group, although it has room and there is a source.
  boolean cannotCopy(String node, int group) {
    return lacksRoom(node, group)
        && claim(node, group).isEmpty()
        && !copies(group).isEmpty()
        && shard(node).filter(shard -> shard.spareBytes() >= roomFor(group)).isPresent();
  }

  /// Whether a node has stopped applying, since its heap can take no more households.
  boolean isOutOfHeap(String node) {
    return shard(node).filter(shard -> shard.households().exhaustHeap()).isPresent();
  }

  /// The groups whose folders a node may delete: those placed elsewhere that have all their copies
  /// there, those of retired sets unless they may be the [LastCopies], and unusable ones that are
  /// in the way of their replacement.
  List<Integer> deletableGroups(String node) {
    GroupSets sets = layout().sets();
    List<Integer> folders = shard(node).map(ShardReport::folders).orElse(List.of());
    boolean retiredGo = folders.stream().anyMatch(sets::isRetired) && LastCopies.areServing(this);
    return folders.stream()
        .filter(group -> !isInterrupted(group))
        .filter(group -> sets.isRetired(group) ? retiredGo : mayDelete(node, group))
        .toList();
  }

  private boolean mayDelete(String node, int group) {
    Placement placement = layout().placement(group);
    return placement.keepers().contains(node)
        ? lacksRoom(node, group)
            && copy(node, group).isEmpty()
            && (copies(group).size() >= Layout.COPIES - 1 || isFirstOfTwoStuck(node, group))
        : copies(group).size() == placement.holders().size() && hasCurrentCopy(group);
  }

  /// Two damaged copies without room would wait for each other for ever. So one goes first, and the
  /// other stays, to be mended if the only sound one fails meanwhile.
  private boolean isFirstOfTwoStuck(String node, int group) {
    List<String> stuck =
        layout().placement(group).holders().stream()
            .filter(holder -> lacksRoom(holder, group))
            .sorted()
            .toList();
    return !copies(group).isEmpty() && stuck.size() > 1 && stuck.getFirst().equals(node);
  }

  /// Whether a holder has shown that it lacks nothing. A copy counts on the log for the rest, and a
  /// catalog that has lost entries may list blocks that are gone.
  boolean hasCurrentCopy(int group) {
    return layout().placement(group).holders().stream().anyMatch(node -> isCurrent(node, group));
  }

  /// Whether the holders that have a copy span the quorum's failure domains, if all the holders do.
  boolean hasCopiesApart(int group) {
    List<String> holders = layout().placement(group).holders();
    var whole = holders.stream().filter(node -> copy(node, group).isPresent()).toList();
    return layout().spansQuorum(Role.SHARD, whole) || !layout().spansQuorum(Role.SHARD, holders);
  }

  /// Whether a copy keeps pace, near enough to the log's end to answer in time.
  boolean isCurrent(String node, int group) {
    return keepsPace(node, group) && hasApplied(node, group, pace.oldestUsable());
  }

  /// Whether a copy has caught up, or is behind only as far as a feed keeps its whole group.
  boolean keepsPace(String node, int group) {
    return hasApplied(
        node, group, Math.min(recentSnapshot, pace.byGroup().getOrDefault(group, recentSnapshot)));
  }

  boolean hasCaughtUp(String node, int group) {
    return hasApplied(node, group, recentSnapshot);
  }

  private boolean hasApplied(String node, int group, long snapshot) {
    return copy(node, group).filter(claim -> claim.applied() >= snapshot).isPresent();
  }
}
