package reach.catalog.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.catalog.recovery.history.MarkReplies;
import reach.catalog.recovery.history.MarkReplies.Answer;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Layout;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Versioned;

/// [TwoOfThree] among members that change. The real manifest takes every short run of joins,
/// drains, undrains, forgotten nodes and steps that give voter 0's vote to node 3, and then a
/// client hears of a commit.
///
/// Voter 0 is then down, voter 1 is on an image and voter 2 has kept running. Their logs lack only
/// that commit, so no earlier mark gives them away. Each other node is silent or running, and each
/// node that answers has read any one of the run's views, and may have had the last notice. The
/// voters go by any of the run's sets, and node 3's voter is still blank.
///
/// - The commit is *lost* if the voters go on although its mark, and every notice, may have gone to
///   nodes that do not show it.
/// - The voters *stall* if they do not go on although only voter 0 is silent, and the cluster has
///   had a fourth node and no drained voter all along.
final class MemberChangeModel {
  private static final LogPosition BEFORE = new LogPosition(4, 40);
  private static final long FLOOR = 9;
  private static final String ON_AN_IMAGE = "n1";
  private static final String RUNNING = "n2";
  private static final String JOINING = "n3";

  enum Flaw {
    NONE,
    /// Marks count at once among the new members.
    NO_NOTICE,
    /// A notice is only a mark, so the node goes on vouching for an earlier view.
    NOTICE_IS_ONLY_A_MARK,
    /// A node's word counts though nodes of its view are not asked.
    VOUCHES_FOR_ANY_VIEW,
    /// An operator says that a node has stopped, though it is only cut off.
    A_RUNNING_NODE_IS_CALLED_STOPPED
  }

  /// @param joinsAfterAChange the cases in which two voters go on with a node that has joined
  record Result(
      long cases, long joinsAfterAChange, @Nullable String loss, @Nullable String stall) {}

  private final NodeConfig config;
  private final Flaw flaw;
  private final boolean seatedVoterKeepsItsLog;
  private long cases;
  private long joins;
  private @Nullable String loss;
  private @Nullable String stall;

  private MemberChangeModel(int founders, Flaw flaw, boolean seatedVoterKeepsItsLog) {
    config = Configs.ofVotersAmong(3, founders);
    this.flaw = flaw;
    this.seatedVoterKeepsItsLog = seatedVoterKeepsItsLog;
  }

  static Result explore(int level, int founders, int changes, Flaw flaw) {
    return new MemberChangeModel(founders, flaw, true).explore(level, List.of(), changes);
  }

  /// Judges one run, after which node 3 may have lost the log that it had when it was seated.
  static Result afterAnEmptiedVoter(int level, int founders, List<Command> run) {
    return new MemberChangeModel(founders, Flaw.NONE, false).explore(level, run, 0);
  }

  private Result explore(int level, List<Command> start, int changes) {
    var machine = new ManifestMachine(config);
    apply(machine, new Command.Found("history", null, level));
    List<Layout> layouts = List.of(machine.layout());
    for (Command change : start) {
      apply(machine, change);
      layouts = plus(layouts, machine.layout());
    }
    extend(machine, start, layouts, changes);
    return new Result(cases, joins, loss, stall);
  }

  private void extend(ManifestMachine machine, List<Command> run, List<Layout> layouts, int left) {
    chooseAnswers(run, layouts, new HashMap<>(), 1);
    if (left == 0) {
      return;
    }
    byte[] saved = machine.save();
    for (Command change : changes(layouts.getLast())) {
      machine.restore(saved);
      apply(machine, change);
      if (loss == null && !machine.layout().view().equals(layouts.getLast().view())) {
        extend(machine, plus(run, change), plus(layouts, machine.layout()), left - 1);
      }
    }
  }

  private List<Command> changes(Layout layout) {
    long version = layout.view().version();
    var changes = new ArrayList<Command>();
    changes.add(new Command.EndNotice(version));
    if (layout.view().joined().size() < 2) {
      changes.add(new Command.Boot(Configs.member(nodes(layout), 9), null));
    }
    for (Member node : layout.members()) {
      String name = node.name();
      changes.add(new Command.SetDraining(version, name, !layout.isDraining(name)));
      changes.add(new Command.Forget(name));
    }
    changes.add(new Command.ChangeVoters(layout.voters().version(), JOINING, "n0"));
    if (layout.voters().changing().isPresent() && layout.view().toNotify().isEmpty()) {
      changes.add(new Command.StepVoters(layout.voters().version()));
    }
    return changes;
  }

  private int nodes(Layout layout) {
    return config.founders().size() + layout.view().joined().size();
  }

  private void chooseAnswers(
      List<Command> run, List<Layout> layouts, Map<String, Answer> answers, int node) {
    if (node == nodes(layouts.getLast())) {
      judge(run, layouts, answers);
      return;
    }
    String name = "n" + node;
    if (node > 2) {
      chooseAnswers(run, layouts, answers, node + 1);
    }
    for (Answer answer : answersOf(node, layouts)) {
      answers.put(name, answer);
      chooseAnswers(run, layouts, answers, node + 1);
    }
    answers.remove(name);
  }

  private List<Answer> answersOf(int node, List<Layout> layouts) {
    var witness = new Witness("n" + node, node < 3, "history", List.of(), BEFORE);
    boolean restarted = witness.node().equals(ON_AN_IMAGE);
    var answers = new ArrayList<Answer>();
    // A node reads the catalog before it joins.
    layouts.stream()
        .filter(known -> node < nodes(known) || known.equals(lastWithout(node, layouts)))
        .forEach(known -> answers.add(new Answer(witness, known, restarted, null)));
    if (!restarted) {
      layouts.reversed().stream()
          .filter(layout -> layout.view().toNotify().contains(witness.node()))
          .findFirst()
          .ifPresent(due -> answers.add(new Answer(witness, layouts.getFirst(), false, due)));
    }
    return answers;
  }

  private @Nullable Layout lastWithout(int node, List<Layout> layouts) {
    return layouts.reversed().stream().filter(each -> node >= nodes(each)).findFirst().orElse(null);
  }

  private void judge(List<Command> run, List<Layout> layouts, Map<String, Answer> answers) {
    cases++;
    Layout last = layouts.getLast();
    boolean hidden = mayHideACommit(last, answers) && allowsEveryNotice(run, layouts, answers);
    boolean mustGoOn =
        stall == null
            && answers.size() == nodes(last) - 1
            && layouts.stream().allMatch(this::isFit);
    boolean allKnow = answers.values().stream().allMatch(each -> each.known().equals(last));
    if (!hidden && !mustGoOn && !allKnow) {
      return;
    }
    for (VoterSet set : layouts.stream().map(Layout::voters).distinct().toList()) {
      // Once voter 0 has left, no step was taken before two others had caught up.
      if (!set.includes("n0")) {
        continue;
      }
      if (goOn(set, answers)) {
        joins += last.view().joined().isEmpty() ? 0 : 1;
        loss = hidden && loss == null ? describe(run, set, answers) : loss;
      } else if (mustGoOn && stall == null) {
        stall = describe(run, set, answers);
      }
    }
  }

  private boolean isFit(Layout layout) {
    return layout.active().size() > 3
        && layout.voters().all().stream().noneMatch(voter -> layout.isDraining(voter.name()));
  }

  private static String describe(List<Command> run, VoterSet set, Map<String, Answer> answers) {
    var known = new TreeMap<String, Long>();
    answers.forEach((node, answer) -> known.put(node, answer.known().view().version()));
    return "after %s, under the voters of version %d, where the nodes that answer have read the views %s"
        .formatted(run, set.version(), known);
  }

  private boolean mayHideACommit(Layout layout, Map<String, Answer> answers) {
    Predicate<String> hides = node -> node.equals(ON_AN_IMAGE) || !answers.containsKey(node);
    long copies = layout.active().stream().map(Member::name).filter(hides).count();
    // Once node 3 is seated, every commit is in its log or voter 2's. Marks on three nodes must
    // show it even so, since node 3 may have been emptied. Where an answer is marked on fewer, as
    // among four nodes with voter 0 drained, this assumes that node 3 has kept its log, though the
    // poll shows it blank. That leaves out a real gap: if it was emptied, the voters go on without
    // a commit that an answer showed. See afterAnEmptiedVoter.
    boolean isLogged =
        seatedVoterKeepsItsLog
            && layout.voters().seated().stream().anyMatch(voter -> voter.name().equals(JOINING))
            && answers.containsKey(JOINING)
            && !layout.marksAnswersOnThreeNodes();
    return !isLogged
        && copies >= (layout.marksAnswersOnThreeNodes() ? Layout.COPIES : 1)
        && (flaw == Flaw.NO_NOTICE || isNotified(layout, hides, Layout.COPIES));
  }

  /// A node that had stopped when a notice ended is as one that had it: it has restarted since.
  private boolean allowsEveryNotice(
      List<Command> run, List<Layout> layouts, Map<String, Answer> answers) {
    if (flaw == Flaw.NO_NOTICE || flaw == Flaw.NOTICE_IS_ONLY_A_MARK) {
      return true;
    }
    int needed = flaw == Flaw.A_RUNNING_NODE_IS_CALLED_STOPPED ? 2 : Layout.COPIES;
    for (int step = 0; step < run.size(); step++) {
      if (run.get(step) instanceof Command.EndNotice(long version)
          && !isNotified(
              layouts.get(step), node -> mayKnowOf(version, answers.get(node)), needed)) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayKnowOf(long version, @Nullable Answer answer) {
    return answer == null || !answer.vouchesBefore(version);
  }

  private static boolean isNotified(Layout layout, Predicate<String> mayBe, int needed) {
    List<String> nodes = layout.view().toNotify();
    return nodes.isEmpty() || nodes.stream().filter(mayBe).count() >= needed;
  }

  private boolean goOn(VoterSet set, Map<String, Answer> answers) {
    var poll = new ArrayList<VoterReport>();
    poll.add(report(DiskState.CURRENT, answers.get(RUNNING), set));
    if (set.includes(JOINING) && answers.containsKey(JOINING)) {
      poll.add(report(DiskState.BLANK, answers.get(JOINING), set));
    }
    poll.add(report(DiskState.WHOLE, answers.get(ON_AN_IMAGE), set));
    var marks =
        MarkReplies.read(
            ON_AN_IMAGE, answers, config.founders(), flaw == Flaw.VOUCHES_FOR_ANY_VIEW);
    return new RecoveryRules(set, false).afterMarks(new RecoveryRules.TermFloor(FLOOR), marks, poll)
        instanceof RecoveryRules.Join;
  }

  private static VoterReport report(DiskState disk, Answer answer, VoterSet set) {
    Witness node = answer.witness();
    return new VoterReport(
        disk,
        FLOOR,
        disk == DiskState.BLANK ? Lineage.START : Lineage.START.extendedTo(BEFORE),
        LogPosition.NONE,
        new Witness(node.node(), true, node.history(), List.of(), BEFORE, set, node.vouches()));
  }

  private static void apply(ManifestMachine machine, Command command) {
    var _ = machine.apply(Versioned.write(new Envelope(Long.MAX_VALUE, command)));
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
