package reach.catalog.recovery;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import reach.catalog.LogPosition;
import reach.catalog.recovery.VoterReport.DiskState;

/// Explores every run of a small Raft group in which voters restart under the real [RecoveryRules].
///
/// Each leader appends one entry, so a log is a set of terms. A message takes effect in one step,
/// but candidates and leaders keep counting the votes and acknowledgements of a voter that has
/// since forgotten them. A poll reads any subset of the voters in one step, and raising their term
/// is a second. One node stands for all that keep commit marks, since every query meets every mark,
/// and reading it is a step of its own. Each term that a voter draws stands for an era.
///
/// With one forgetful disk, no commit may be lost. With more, no commit that has been marked, which
/// is when a client may hear of it.
final class RecoveryModel {
  /// What a voter does with a poll. The product's is `rules.decide(reports, false)`.
  interface Rule extends BiFunction<RecoveryRules, List<VoterReport>, RecoveryRules.Verdict> {}

  /// @param violation the broken promise, or null
  /// @param run a run that leads to the violation, a state to a line
  /// @param recoveries states in which a voter that had lost its memory has caught up again
  /// @param joinsOfTwo how often a voter joined on the answers of only two
  record Result(String violation, String run, int states, int recoveries, int joinsOfTwo) {}

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /// What comes next for a voter that is raising the term.
  private enum Step {
    RAISE,
    RAISE_TO_NEW_ERA,
    READ_MARKS,
    JUDGE
  }

  /// One voter. Sets of terms and of voters are bit masks. Never changed once it is in a [World].
  private static final class Voter {
    int term;
    boolean voted;
    int log;
    Role role = Role.FOLLOWER;

    /// The voters whose vote (for a candidate) or acknowledgement (for a leader) it holds.
    int backers;

    /// The voters that may have given it a pre-vote in this term, and then forgotten the term.
    int lapsed;

    DiskState diskState = DiskState.WHOLE;
    boolean open = true;
    RecoveryBounds bounds = new RecoveryBounds(0, 0, LogPosition.NONE);
    int floor;
    Step step = Step.RAISE;

    /// The term of the newest mark that it has read, and the latest promise.
    int heard;

    int promised;
    boolean forgot;

    Voter copy() {
      Voter copy = new Voter();
      copy.term = term;
      copy.voted = voted;
      copy.log = log;
      copy.role = role;
      copy.backers = backers;
      copy.lapsed = lapsed;
      copy.diskState = diskState;
      copy.open = open;
      copy.bounds = bounds;
      copy.floor = floor;
      copy.step = step;
      copy.heard = heard;
      copy.promised = promised;
      copy.forgot = forgot;
      return copy;
    }

    LogPosition last() {
      return log == 0
          ? LogPosition.NONE
          : new LogPosition(31 - Integer.numberOfLeadingZeros(log), Integer.bitCount(log) - 1);
    }

    void raise(long newTerm) {
      if (newTerm > term) {
        term = (int) newTerm;
        voted = false;
        lapsed = 0;
        follow();
      }
    }

    void follow() {
      role = Role.FOLLOWER;
      backers = 0;
    }

    @Override
    public String toString() {
      return "%s t%d log%d by%d%s"
          .formatted(role, term, log, backers, open ? "" : " floor" + floor + " " + bounds);
    }

    VoterReport report(boolean vouches) {
      VoterReport report = Reports.of(open ? DiskState.CURRENT : diskState, term, last());
      return vouches && open ? Reports.vouching(report) : report;
    }

    /// Everything but the sets of voters, without the parts of the bounds that can no longer
    /// matter.
    @SuppressWarnings("EnumOrdinal")
    long key() {
      long bound = 0;
      if (bounds != null) {
        LogPosition last = last().atLeast(bounds.last()) && open ? LogPosition.NONE : bounds.last();
        long spent = bounds.spentTerm() < term || bounds.spentTerm() == 0 ? 0 : bounds.spentTerm();
        bound = 1 | spent << 1 | last.term() << 4 | (last.index() + 1) << 7;
      }
      long flags =
          (voted ? 1 : 0)
              | (forgot ? 2 : 0)
              | role.ordinal() << 2
              | (diskState == DiskState.BLANK ? 16 : 0)
              | (open ? 32 : 0);
      long hearing = step.ordinal() | heard << 2 | promised << 5;
      return flags
          | (long) term << 6
          | (long) log << 9
          | (long) floor << 14
          | bound << 17
          | hearing << 27;
    }
  }

  private static final class World {
    World parent;
    Voter[] voters;

    /// The terms whose leaders committed. A log with such an entry has all before it too.
    int committed;

    /// The terms whose commits are marked, and those that a later leader lacked.
    int marked;

    int dropped;
    int promised;
    int highestStood;
    int termsLed;
    int restarts;

    World copy() {
      World copy = new World();
      copy.parent = this;
      copy.voters = voters.clone();
      copy.committed = committed;
      copy.marked = marked;
      copy.dropped = dropped;
      copy.promised = promised;
      copy.highestStood = highestStood;
      copy.termsLed = termsLed;
      copy.restarts = restarts;
      return copy;
    }

    String run() {
      return (parent == null ? "" : parent.run())
          + "\n"
          + Arrays.toString(voters)
          + " committed "
          + committed;
    }

    Voter edit(int i) {
      voters[i] = voters[i].copy();
      return voters[i];
    }
  }

  /// The part of the commit marks' protocol that a test may leave out, to see the check fail.
  enum Marks {
    WHOLE,
    /// Whole, and the nodes vouch for their marks, so that two of three voters go on.
    VOUCHED,
    MAKE_NO_PROMISE,
    ARE_NOT_READ
  }

  private final int size;
  private final int maxTerm;
  private final int maxRestarts;
  private final int maxForgetful;
  private final Marks marks;
  private final Rule rule;
  private final RecoveryRules rules;

  /// Fingerprints. Among 100 million states, two collide with odds of 1 in 3,700.
  private final LongSet seen = new LongOpenHashSet();

  /// The rules are pure, and the same few polls come up millions of times.
  private final Map<List<Object>, RecoveryRules.Verdict> verdicts = new HashMap<>();

  private final Deque<World> queue = new ArrayDeque<>();
  private final HashStream64 key = Hashing.komihash5_0().hashStream();
  private String violation;
  private String run = "";
  private int recoveries;
  private int joinsOfTwo;

  /// @param maxRestarts how many restarts a run has; in one of them, at most, the disk goes back
  RecoveryModel(int size, int maxTerm, int maxRestarts, Rule rule) {
    this(size, maxTerm, maxRestarts, 1, Marks.WHOLE, rule);
  }

  /// Runs that begin with term 1 on every disk and a leader in term 2, and in which `old` voters
  /// restart from any backup since.
  static RecoveryModel withOldDisks(int size, int maxTerm, int old, Marks marks) {
    return new RecoveryModel(
        size, maxTerm, old, old, marks, (rules, reports) -> rules.decide(reports, false));
  }

  /// Runs of three voters whose nodes vouch, and whose disks forget nothing but their votes. No
  /// commit may be lost, marked or not.
  static RecoveryModel withWholeDisks(int maxTerm, int restarts) {
    return new RecoveryModel(
        3, maxTerm, restarts, 1, Marks.VOUCHED, (rules, reports) -> rules.decide(reports, false));
  }

  private RecoveryModel(
      int size, int maxTerm, int maxRestarts, int maxForgetful, Marks marks, Rule rule) {
    this.maxForgetful = maxForgetful;
    this.marks = marks;
    this.size = size;
    this.maxTerm = maxTerm;
    this.maxRestarts = maxRestarts;
    this.rule = rule;
    rules = new RecoveryRules(size, false);
  }

  Result explore() {
    World start = new World();
    start.voters = IntStream.range(0, size).mapToObj(_ -> new Voter()).toArray(Voter[]::new);
    visit(maxForgetful == 1 ? start : founded(start));
    while (violation == null && !queue.isEmpty()) {
      // Breadth first gives the shortest run, but with several old disks it takes over 10 GB.
      World world = maxForgetful == 1 ? queue.removeFirst() : queue.removeLast();
      mark(world);
      for (int i = 0; i < size; i++) {
        restart(world, i);
        if (world.voters[i].step == Step.READ_MARKS) {
          readMarks(world, i);
        } else if (world.voters[i].bounds == null) {
          poll(world, i);
        } else {
          takePart(world, i);
        }
      }
    }
    return new Result(violation, run, seen.size(), recoveries, joinsOfTwo);
  }

  private World founded(World world) {
    for (Voter voter : world.voters) {
      voter.term = 2;
      voter.voted = true;
      voter.log = 0b10;
    }
    world.voters[0].role = Role.LEADER;
    world.voters[0].log = 0b110;
    world.voters[0].backers = 1;
    world.committed = 0b10;
    world.termsLed = 0b110;
    world.highestStood = 2;
    return world;
  }

  /// A gateway may mark any commit, however late.
  private void mark(World world) {
    for (int term = Math.max(2, world.promised); maxForgetful > 1 && term <= maxTerm; term++) {
      if ((world.committed >> term & 1) != 0) {
        World next = world.copy();
        next.marked |= 1 << term;
        check(next, (next.marked & next.dropped) == 0, "an acknowledged commit was lost");
        visit(next);
      }
    }
  }

  private void readMarks(World world, int i) {
    World next = world.copy();
    Voter voter = next.edit(i);
    voter.step = Step.JUDGE;
    if (maxForgetful > 1 && marks != Marks.ARE_NOT_READ) {
      next.promised = marks != Marks.MAKE_NO_PROMISE ? Math.max(next.promised, voter.floor) : 0;
      voter.heard = Math.max(0, 31 - Integer.numberOfLeadingZeros(next.marked));
      voter.promised = next.promised;
    }
    visit(next);
  }

  private void takePart(World world, int i) {
    Voter voter = world.voters[i];
    stand(world, i);
    if (!voter.open
        && (Integer.highestOneBit(voter.log) & ~world.committed) == 0
        && voter.last().atLeast(voter.bounds.last())) {
      World next = world.copy();
      next.edit(i).diskState = DiskState.WHOLE;
      next.voters[i].open = true;
      recoveries += voter.forgot ? 1 : 0;
      visit(next);
    }
    for (int j = 0; j < size; j++) {
      Voter other = world.voters[j];
      if (j == i || other.term < voter.term) {
        continue;
      }
      if (other.role == Role.LEADER) {
        append(world, j, i);
      } else if (other.role == Role.CANDIDATE) {
        vote(world, j, i);
      }
      if (other.term > voter.term) {
        World next = world.copy();
        next.edit(i).raise(other.term);
        visit(next);
      }
    }
  }

  /// Needs a pre-vote, which leaves a majority in the candidate's term. Some may have forgotten it.
  private void stand(World world, int i) {
    Voter voter = world.voters[i];
    int near = 0;
    for (int j = 0; j < size; j++) {
      Voter other = world.voters[j];
      // A lone forgetful disk is allowed more: it backs anyone, for good.
      boolean lapsed = maxForgetful == 1 ? other.forgot : (voter.lapsed >> j & 1) != 0;
      near += lapsed || other.term >= voter.term ? 1 : 0;
    }
    if (voter.term < maxTerm && near > size / 2 && voter.bounds.allowsLog(voter.last())) {
      World next = world.copy();
      Voter candidate = next.edit(i);
      candidate.raise(voter.term + 1L);
      candidate.voted = true;
      boolean drawsFar = maxForgetful > 1 || marks == Marks.VOUCHED;
      next.highestStood = drawsFar ? Math.max(next.highestStood, candidate.term) : 0;
      if (voter.bounds.allowsVote(candidate.term, voter.last())) {
        candidate.role = Role.CANDIDATE;
        candidate.backers = 1 << i;
      }
      visit(next);
    }
  }

  private void vote(World world, int c, int i) {
    Voter asking = world.voters[c];
    Voter voter = world.voters[i];
    if ((voter.voted && voter.term == asking.term)
        || !asking.last().atLeast(voter.last())
        || !voter.bounds.allowsVote(asking.term, asking.last())) {
      return;
    }
    World next = world.copy();
    next.edit(i).raise(asking.term);
    next.voters[i].voted = true;
    Voter candidate = next.edit(c);
    candidate.backers |= 1 << i;
    if (Integer.bitCount(candidate.backers) > size / 2) {
      int entry = 1 << candidate.term;
      check(next, (next.termsLed & entry) == 0, "two leaders in one term");
      int lacking = (entry - 1) & ~candidate.log;
      if (maxForgetful == 1) {
        check(next, (next.committed & lacking) == 0, "a commit was lost");
      } else {
        next.dropped |= lacking;
        check(next, (next.marked & lacking) == 0, "an acknowledged commit was lost");
      }
      next.termsLed |= entry;
      candidate.role = Role.LEADER;
      candidate.log |= entry;
      candidate.backers = 1 << c;
    }
    visit(next);
  }

  private void append(World world, int l, int i) {
    World next = world.copy();
    Voter leader = next.edit(l);
    Voter follower = next.edit(i);
    follower.raise(leader.term);
    follower.follow();
    follower.log = leader.log;
    leader.backers |= 1 << i;
    if (Integer.bitCount(leader.backers) > size / 2) {
      next.committed |= 1 << leader.term;
      leader.backers = (1 << size) - 1;
      for (Voter later : next.voters) {
        boolean overwrites = later.last().term() > leader.term && (leader.log & ~later.log) != 0;
        check(next, !overwrites || maxForgetful > 1, "a commit was lost");
      }
    }
    visit(next);
  }

  private void restart(World world, int i) {
    if (world.restarts == maxRestarts) {
      return;
    }
    Voter voter = world.voters[i];
    if (maxForgetful > 1) {
      for (int term = 1; term <= voter.term && !voter.forgot; term++) {
        for (int kept = 1; kept <= term; kept++) {
          visit(rebooted(world, i, DiskState.WHOLE, term, voter.log & ((2 << kept) - 1), true));
        }
      }
      return;
    }
    boolean mayForget =
        marks != Marks.VOUCHED && Arrays.stream(world.voters).noneMatch(v -> v.forgot);
    if (!mayForget || world.restarts + 1 < maxRestarts) {

      visit(rebooted(world, i, voter.diskState, voter.term, voter.log, voter.forgot));
    }
    if (mayForget) {
      visit(rebooted(world, i, DiskState.BLANK, 0, 0, true));
      for (int term = 0; term <= voter.term; term++) {
        for (int kept = 0; kept <= term; kept++) {
          visit(rebooted(world, i, DiskState.WHOLE, term, voter.log & ((2 << kept) - 1), true));
        }
      }
    }
  }

  /// No restart keeps the vote, because the disk check drops it.
  private World rebooted(
      World world, int i, DiskState diskState, int term, int log, boolean forgot) {
    World next = world.copy();
    next.restarts++;
    Voter voter = new Voter();
    voter.diskState = diskState;
    voter.term = term;
    voter.log = log;
    voter.forgot = forgot;
    voter.bounds = null;
    voter.open = false;
    next.voters[i] = voter;
    for (int j = 0; j < size && maxForgetful > 1; j++) {
      int asking = world.voters[j].term;
      if (j != i && term < asking && asking <= world.voters[i].term) {
        next.edit(j).lapsed |= 1 << i;
      }
    }
    return next;
  }

  private void poll(World world, int i) {
    int floor = world.voters[i].floor;
    for (int answering = 0; answering < 1 << size; answering++) {
      if ((answering >> i & 1) == 0) {
        continue;
      }
      World next = world.copy();
      List<VoterReport> reports = new ArrayList<>();
      for (int j = 0; j < size; j++) {
        if ((answering >> j & 1) != 0) {
          if (floor > next.voters[j].term) {
            next.edit(j).raise(floor);
          }
          reports.add(next.voters[j].report(marks == Marks.VOUCHED));
        }
      }
      Voter voter = next.edit(i);
      if (voter.step == Step.RAISE_TO_NEW_ERA
          && rules.holds(new RecoveryRules.TermFloor(floor), reports)) {
        voter.step = Step.READ_MARKS;
        visit(next);
        continue;
      }
      RecoveryRules.Verdict verdict =
          verdicts.computeIfAbsent(
              List.of(reports, voter.floor, voter.step, voter.heard, voter.promised),
              _ -> judge(voter, reports));
      voter.floor = 0;
      voter.step = Step.RAISE;
      voter.heard = 0;
      voter.promised = 0;
      switch (verdict) {
        case RecoveryRules.Wait _,
            RecoveryRules.Await _,
            RecoveryRules.OtherSet _,
            RecoveryRules.Halt _,
            RecoveryRules.Astray _ -> {}
        case RecoveryRules.TermFloor(long term) -> voter.floor = term <= maxTerm ? (int) term : 0;
        case RecoveryRules.NewEra(long after) -> {
          // A draw hits no term that a lost part of the run has used.
          long term = Math.max(after, next.highestStood) + 1;
          voter.floor = term <= maxTerm ? (int) term : 0;
          voter.step = term <= maxTerm ? Step.RAISE_TO_NEW_ERA : Step.RAISE;
        }
        case RecoveryRules.Join(RecoveryBounds bounds) -> {
          joinsOfTwo += reports.size() == 2 ? 1 : 0;
          voter.raise(bounds.term());
          voter.bounds = bounds;
        }
      }
      visit(next);
    }
  }

  private RecoveryRules.Verdict judge(Voter voter, List<VoterReport> reports) {
    if (voter.floor == 0) {
      return rule.apply(rules, reports);
    }
    var floor = new RecoveryRules.TermFloor(voter.floor);
    if (voter.step != Step.JUDGE) {
      return voter.step == Step.RAISE
          ? rules.afterRaising(floor, reports)
          : new RecoveryRules.Wait();
    }
    // A term has one entry, so the term alone decides whether a log reaches it.
    LogPosition newest = voter.heard == 0 ? LogPosition.NONE : new LogPosition(voter.heard, 0);
    return rules.afterMarks(floor, Reports.marks(newest, voter.promised, List.of()), reports);
  }

  private void check(World world, boolean promise, String broken) {
    if (!promise && violation == null) {
      violation = broken;
      run = world.run();
    }
  }

  private void visit(World world) {
    long[] keys = new long[size];
    int[] order = new int[size];
    for (int i = 0; i < size; i++) {
      keys[i] = world.voters[i].key();
      order[i] = i;
    }
    IntArrays.stableSort(order, (a, b) -> Long.compare(keys[a], keys[b]));
    long shared = world.committed | world.termsLed << 5 | world.marked << 10 | world.dropped << 15;
    // Equal only for worlds that differ in their voters' names at most.
    key.reset();
    key.putLong(shared | world.restarts << 20 | world.promised << 23 | world.highestStood << 26);
    for (int i : order) {
      Voter voter = world.voters[i];
      long packed = keys[i];
      for (int other : order) {
        boolean matters = voter.term < maxTerm && world.voters[other].term < voter.term;
        packed = packed << 1 | (voter.backers >> other & 1);
        packed = packed << 1 | (matters ? voter.lapsed >> other & 1 : 0);
      }
      key.putLong(packed);
    }
    if (seen.add(key.getAsLong())) {
      queue.add(world);
    }
  }
}
