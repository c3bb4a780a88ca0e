package reach.catalog.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.RecoveryRules.TermFloor;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.cluster.VoterSet;

/// Plays random runs of a Raft group whose voters are replaced one after another, while nodes
/// restart under the real [RecoveryRules] and [VoterSet]. Such runs are too long to explore them
/// all, as [RecoveryModel] does for fixed voters.
///
/// Raft is as Ratis has it: a step is a joint entry and then a plain one, a node goes by the last
/// entry of its log, and a new leader's first entry is plain. Candidates and leaders keep counting
/// what a voter has since forgotten. One node stands for the log nodes.
final class VoterChangeModel {
  private static final int STEPS = 2_500;

  /// What a test may leave out, to see the check fail.
  enum Flaw {
    NONE,
    OLD_SET_IS_TRUSTED,
    ONLY_THE_LARGER_SET_IS_POLLED
  }

  /// Which disks forget, and so what must be kept.
  enum Disks {
    /// No commit may be lost.
    ONE_FORGETS,
    /// No commit that is marked may be lost.
    MANY_FORGET,
    /// The same, where the nodes vouch for their marks, and those show no change of voters.
    MANY_FORGET_AND_NODES_VOUCH
  }

  /// @param finished runs in which every founder was replaced
  /// @param joinsInAStep how often a voter joined during a step, though too few others answered to
  ///   do without the marks
  record Result(@Nullable String violation, int seed, int finished, int joinsInAStep) {}

  /// The sets are bit masks, and equal unless the entry is joint.
  private record Entry(long term, int voters, int before) {
    boolean isCarriedBy(int backers) {
      return IntStream.of(voters, before)
          .allMatch(set -> 2 * Integer.bitCount(set & backers) > Integer.bitCount(set));
    }
  }

  /// @param known the place of its set in [#sets]
  private record Saved(long term, List<Entry> log, int known, DiskState state) {}

  private final class Node {
    final int number;
    final List<Saved> backups = new ArrayList<>();
    long term;
    List<Entry> log = List.of();
    int known;
    DiskState state = DiskState.BLANK;
    @Nullable RecoveryBounds bounds;
    boolean voted;
    boolean stands;
    boolean leads;

    /// Those whose vote it holds, or whose acknowledgement of its last entry.
    int backers;

    @Nullable TermFloor floor;
    boolean beginsEra;
    @Nullable Summary marks;

    Node(int number) {
      this.number = number;
    }

    boolean runs() {
      return sets.get(known).includes(name(number));
    }

    void raise(long later) {
      if (later > term) {
        term = later;
        voted = false;
        stands = false;
        leads = false;
      }
    }

    Saved disk() {
      return new Saved(term, log, known, state == DiskState.CURRENT ? DiskState.WHOLE : state);
    }

    void restart(Saved disk) {
      raise(Long.MAX_VALUE);
      term = disk.term;
      log = disk.log;
      known = disk.known;
      state = disk.state;
      bounds = null;
      endAttempt();
    }

    void endAttempt() {
      floor = null;
      beginsEra = false;
      marks = null;
    }

    void append(int voters, int before) {
      log = Stream.concat(log.stream(), Stream.of(new Entry(term, voters, before))).toList();
      backers = 1 << number;
    }

    VoterReport report(Node asker) {
      VoterSet set = sets.get(flaw == Flaw.OLD_SET_IS_TRUSTED ? asker.known : known);
      var witness = new Witness(name(number), true, "history", List.of(), LogPosition.NONE, set);
      return new VoterReport(
          state,
          term,
          new Lineage(List.of(), end(log)),
          LogPosition.NONE,
          vouched ? witness.vouching() : witness);
    }
  }

  private static final Saved EMPTY = new Saved(0, List.of(), 0, DiskState.BLANK);

  private final SplittableRandom random;
  private final Flaw flaw;

  private final boolean manyForget;
  private final boolean vouched;
  private int joinsInAStep;

  private final List<VoterSet> sets;
  private final List<Node> nodes;
  private int newestSet;
  private int storedSet;
  private List<Entry> kept;
  private long promised;
  private long highestTerm = 1;
  private final Set<Long> termsLed = new HashSet<>();

  /// The node that has lost its disk, until it has caught up or lost its vote.
  private @Nullable Node forgetful;

  /// Each node is on some of three networks, as a bit mask, and reaches those that share one.
  private final int[] networks;

  private @Nullable String violation;

  private VoterChangeModel(List<VoterSet> sets, Disks disks, Flaw flaw, int seed) {
    this.sets = sets;
    manyForget = disks != Disks.ONE_FORGETS;
    vouched = disks == Disks.MANY_FORGET_AND_NODES_VOUCH;
    this.flaw = flaw;
    random = new SplittableRandom(seed);
    int founders = mask(sets.getFirst().seated());
    kept = List.of(new Entry(1, founders, founders));
    nodes = IntStream.range(0, 2 * Integer.bitCount(founders)).mapToObj(Node::new).toList();
    networks = new int[nodes.size()];
    Arrays.fill(networks, 7);
    for (Node node : nodes) {
      if (node.runs()) {
        node.restart(new Saved(1, kept, 0, DiskState.CURRENT));
        node.bounds = new RecoveryBounds(1, 1, LogPosition.NONE);
      }
      node.backups.addAll(List.of(EMPTY, node.disk()));
    }
  }

  static Result play(int voters, Disks disks, Flaw flaw, int runs) {
    List<VoterSet> sets = replacingAll(voters);
    int finished = 0;
    int joinsInAStep = 0;
    for (int seed = 0; seed < runs; seed++) {
      var model = new VoterChangeModel(sets, disks, flaw, seed);
      model.run();
      if (model.violation != null) {
        return new Result(model.violation, seed, finished, joinsInAStep);
      }
      finished += model.newestSet == sets.size() - 1 ? 1 : 0;
      joinsInAStep += model.joinsInAStep;
    }
    return new Result(null, runs, finished, joinsInAStep);
  }

  /// Every set from the founders to their successors.
  static List<VoterSet> replacingAll(int voters) {
    var sets =
        new ArrayList<>(
            List.of(
                VoterSet.of(
                    IntStream.range(0, voters).mapToObj(VoterChangeModel::member).toList())));
    for (int old = 0; old < voters; old++) {
      sets.add(new VoterSet(sets.size(), sets.getLast().seated(), member(voters + old), name(old)));
      sets.add(sets.getLast().stepped());
      sets.add(sets.getLast().stepped());
    }
    return sets;
  }

  /// Each run has its own rates of faults and of news.
  private void run() {
    int calm = 5 << random.nextInt(4);
    int quiet = 3 << random.nextInt(4);
    for (int step = 0;
        step < STEPS
            && violation == null
            && nodes.stream().anyMatch(node -> node.known < sets.size() - 1);
        step++) {
      Node node = anyNode();
      if (random.nextInt(calm) == 0) {
        harm(node);
      } else if (random.nextInt(quiet) == 0) {
        hear(node, anyNode());
      } else if (node.runs()) {
        act(node);
      }
    }
  }

  private void harm(Node node) {
    switch (random.nextInt(5)) {
      case 0 ->
          Arrays.setAll(
              networks, _ -> random.nextInt(3) == 0 ? random.nextInt(8) : 1 + random.nextInt(2));
      case 1 -> networks[node.number] = random.nextInt(8);
      case 2 -> node.backups.add(node.disk());
      case 3 -> node.restart(node.disk());
      default -> {
        if (manyForget
            || forgetful == null
            || forgetful.state == DiskState.CURRENT
            || (!forgetful.runs() && forgetful.known == newestSet)) {
          forgetful = node;
          networks[node.number] = random.nextInt(8);
          node.restart(node.backups.get(random.nextInt(node.backups.size())));
        }
      }
    }
  }

  private void hear(Node node, Node other) {
    if (linked(node, other) && other.known > node.known) {
      node.known = other.known;
      node.endAttempt();
      if (!node.runs()) {
        node.restart(new Saved(0, List.of(), node.known, DiskState.BLANK));
      }
    }
  }

  private void act(Node node) {
    if (node.bounds == null) {
      recover(node);
    } else if (node.leads) {
      lead(node);
    } else if (node.stands && random.nextInt(4) > 0) {
      peers(node).forEach(voter -> askVote(node, voter));
    } else if (random.nextInt(30) == 0
        || nodes.stream().noneMatch(n -> n.leads && n.term >= node.term && linked(node, n))) {
      stand(node);
    }
  }

  private void lead(Node leader) {
    for (Node follower : peers(leader)) {
      if (follower.term > leader.term) {
        leader.raise(follower.term);
        return;
      }
      follower.raise(leader.term);
      follower.stands = false;
      follower.log = leader.log;
      leader.backers |= 1 << follower.number;
    }
    Entry last = leader.log.getLast();
    if (!last.isCarriedBy(leader.backers)) {
      return;
    }
    for (Node node : nodes) {
      if (node.bounds != null
          && node.log.equals(leader.log)
          && node.bounds.allowsLog(end(node.log))) {
        node.state = DiskState.CURRENT;
      }
    }
    boolean counts = !manyForget || leader.term >= promised;
    if (counts) {
      keep(leader.log);
    }
    if (last.voters != last.before || random.nextInt(8) == 0) {
      leader.append(last.voters, last.voters);
    } else if (counts && startsWith(leader.log, kept)) {
      changeVoters(leader, last);
    }
  }

  private void changeVoters(Node leader, Entry last) {
    VoterSet set = sets.get(newestSet);
    leader.known = newestSet;
    nodes.stream().filter(_ -> random.nextInt(4) == 0).forEach(node -> hear(node, leader));
    Set<String> stored =
        nodes.stream()
            .filter(node -> node.known == newestSet)
            .map(node -> name(node.number))
            .collect(Collectors.toSet());
    int target = mask(set.target());
    if (last.voters == target) {
      newestSet = Math.min(newestSet + 1, sets.size() - 1);
    } else if ((target >> leader.number & 1) == 0) {
      leader.leads = false;
    } else if (set.mostAreAmong(stored)) {
      storedSet = newestSet;
      leader.append(target, last.voters);
    }
  }

  private void keep(List<Entry> committed) {
    check(startsWith(committed, kept) || startsWith(kept, committed), "a commit was lost");
    kept = committed.size() > kept.size() ? committed : kept;
  }

  /// A pre-vote comes first, which brings those that answer to the candidate's term.
  private void stand(Node node) {
    if (node.log.isEmpty()
        || !node.bounds.allowsLog(end(node.log))
        || (node.log.getLast().voters >> node.number & 1) == 0) {
      return;
    }
    int backers = 1 << node.number;
    for (Node voter : peers(node)) {
      if (voter.bounds.allowsLog(end(node.log))) {
        if (voter.term > node.term) {
          node.raise(voter.term);
          return;
        }
        voter.raise(node.term);
        backers |= end(node.log).atLeast(end(voter.log)) ? 1 << voter.number : 0;
      }
    }
    if (node.log.getLast().isCarriedBy(backers)) {
      node.raise(node.term + 1);
      highestTerm = Math.max(highestTerm, node.term);
      node.voted = true;
      node.stands = node.bounds.allowsVote(node.term, end(node.log));
      node.backers = 1 << node.number;
    }
  }

  private void askVote(Node candidate, Node voter) {
    if (!candidate.stands
        || voter.term > candidate.term
        || !voter.bounds.allowsVote(candidate.term, end(candidate.log))) {
      return;
    }
    voter.raise(candidate.term);
    if (voter.voted || !end(candidate.log).atLeast(end(voter.log))) {
      return;
    }
    voter.voted = true;
    candidate.backers |= 1 << voter.number;
    Entry last = candidate.log.getLast();
    if (last.isCarriedBy(candidate.backers)) {
      check(termsLed.add(candidate.term), "two leaders in one term");
      check(
          candidate.term < kept.getLast().term || startsWith(candidate.log, kept),
          "a commit was lost");
      candidate.stands = false;
      candidate.leads = true;
      candidate.append(last.voters, last.voters);
    }
  }

  /// One step of what [RecoveryProtocol] does.
  private void recover(Node node) {
    VoterSet set = sets.get(node.known);
    var rules =
        flaw == Flaw.ONLY_THE_LARGER_SET_IS_POLLED
            ? new RecoveryRules(set.all().size(), Optional.empty(), set.version(), false)
            : new RecoveryRules(set, false);
    List<Node> polled =
        Stream.concat(
                reached(node).filter(other -> set.includes(name(other.number))), Stream.of(node))
            .toList();
    TermFloor floor = node.floor;
    polled.forEach(voter -> voter.raise(floor == null ? 0 : floor.term()));
    List<VoterReport> reports = polled.stream().map(voter -> voter.report(node)).toList();
    if (node.beginsEra && node.marks == null && rules.holds(floor, reports)) {
      node.marks = readMarks(floor);
      return;
    }
    RecoveryRules.Verdict verdict = judge(rules, node, reports);
    node.endAttempt();
    switch (verdict) {
      case TermFloor next -> node.floor = next;
      case RecoveryRules.NewEra(long after) -> {
        // A draw is far from every term that has been used.
        highestTerm = Math.max(highestTerm, after) + 100;
        node.floor = new TermFloor(highestTerm);
        node.beginsEra = true;
      }
      case RecoveryRules.Join(RecoveryBounds bounds) -> {
        node.raise(bounds.term());
        node.bounds = bounds;
        boolean alone =
            reports.stream().filter(r -> r.diskState() == DiskState.CURRENT).count() < 2;
        boolean someSilent = reports.stream().filter(r -> set.keeps(r.node())).count() < 3;
        joinsInAStep += set.joining() != null && alone && someSilent ? 1 : 0;
      }
      default -> {}
    }
  }

  private static RecoveryRules.Verdict judge(
      RecoveryRules rules, Node node, List<VoterReport> reports) {
    if (node.floor == null) {
      return rules.decide(reports, false);
    }
    if (!node.beginsEra) {
      return rules.afterRaising(node.floor, reports);
    }
    return node.marks == null
        ? new RecoveryRules.Wait()
        : rules.afterMarks(node.floor, node.marks, reports);
  }

  private Summary readMarks(TermFloor floor) {
    if (!manyForget) {
      return Reports.NO_MARKS.read(0);
    }
    promised = Math.max(promised, floor.term());
    VoterSet stored = sets.get(vouched ? 0 : storedSet);
    return new Summary(
        List.of(new Witness("log", false, "history", List.of(), end(kept), stored)),
        promised,
        List.of(),
        List.of());
  }

  /// Some of the other nodes that run a voter, since messages get lost.
  private Stream<Node> reached(Node from) {
    return nodes.stream()
        .filter(
            to ->
                to.number != from.number && to.runs() && linked(from, to) && random.nextInt(5) > 0);
  }

  private List<Node> peers(Node from) {
    return reached(from).filter(node -> node.bounds != null).toList();
  }

  private boolean linked(Node one, Node other) {
    return (networks[one.number] & networks[other.number]) != 0;
  }

  private Node anyNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private void check(boolean promise, String broken) {
    if (!promise && violation == null) {
      violation = broken;
    }
  }

  private static boolean startsWith(List<Entry> log, List<Entry> start) {
    return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
  }

  private static LogPosition end(List<Entry> log) {
    return log.isEmpty() ? LogPosition.NONE : new LogPosition(log.getLast().term, log.size() - 1);
  }

  private static int mask(List<Member> voters) {
    return voters.stream().mapToInt(voter -> 1 << voter.port()).sum();
  }

  private static Member member(int number) {
    return new Member(name(number), List.of(Role.CATALOG), "", "", number);
  }

  private static String name(int number) {
    return "n" + number;
  }
}
