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
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Layout;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// [TwoOfThree] among members that change. The real manifest takes every short run of joins,
/// drains, undrains, forgotten nodes and changes of voters, and then a client hears of a commit.
///
/// Voter 0 is then down, voter 1 is on an image and voter 2 has kept running. Their logs lack only
/// that commit, so no earlier mark gives them away. Each other node is silent or running, and each
/// node that answers knows any one of the run's views. The commit is lost if the voters go on
/// although its mark, and every notice, may have gone to nodes that do not show it.
final class MemberChangeModel {
  private static final LogPosition BEFORE = new LogPosition(4, 40);
  private static final long FLOOR = 9;
  private static final String ON_AN_IMAGE = "n1";
  private static final String RUNNING = "n2";

  enum Flaw {
    NONE,
    /// Marks count at once among the new members.
    NO_NOTICE,
    /// A notice is only a mark, so the node goes on vouching for an earlier view.
    NOTICE_IS_ONLY_A_MARK,
    /// A node's word counts though nodes of its view are not asked.
    VOUCHES_FOR_ANY_VIEW
  }

  /// @param joinsAfterAChange the cases in which two voters go on with a node that has joined
  record Result(long cases, long joinsAfterAChange, @Nullable String loss) {}

  private final NodeConfig config;
  private final Flaw flaw;
  private long cases;
  private long joins;
  private @Nullable String loss;

  private MemberChangeModel(int founders, Flaw flaw) {
    config = Configs.ofVotersAmong(3, founders);
    this.flaw = flaw;
  }

  static Result explore(int founders, int changes, Flaw flaw) {
    var model = new MemberChangeModel(founders, flaw);
    var machine = new ManifestMachine(model.config);
    apply(machine, new Command.Found("history", null, FormatLevel.THIRD));
    model.extend(machine, List.of(), List.of(machine.layout()), changes);
    return new Result(model.cases, model.joins, model.loss);
  }

  private void extend(ManifestMachine machine, List<Command> run, List<Layout> layouts, int left) {
    var answers = new HashMap<String, Answer>();
    chooseAnswers(run, layouts, answers, 1);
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
    changes.add(new Command.ChangeVoters(layout.voters().version(), "n3", "n0"));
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
    var witness = new Witness(name, node < 3, "history", List.of(), BEFORE);
    for (Layout known : layouts) {
      if (node < nodes(known)) {
        boolean vouches = !name.equals(ON_AN_IMAGE) && known.marksAnswersOnThreeNodes();
        answers.put(name, new Answer(witness, known.view(), vouches));
        chooseAnswers(run, layouts, answers, node + 1);
      }
    }
    answers.remove(name);
  }

  private void judge(List<Command> run, List<Layout> layouts, Map<String, Answer> answers) {
    cases++;
    Layout last = layouts.getLast();
    boolean hidden = mayHideACommit(last, answers) && allowsEveryNotice(run, layouts, answers);
    boolean allKnow = answers.values().stream().allMatch(each -> each.view().equals(last.view()));
    if ((hidden || allKnow) && goOn(answers)) {
      joins += last.view().joined().isEmpty() ? 0 : 1;
      if (hidden && loss == null) {
        var known = new TreeMap<String, Long>();
        answers.forEach((node, answer) -> known.put(node, answer.view().version()));
        loss = "after %s, where the nodes that answer know the views %s".formatted(run, known);
      }
    }
  }

  private boolean mayHideACommit(Layout layout, Map<String, Answer> answers) {
    Predicate<String> hides = node -> node.equals(ON_AN_IMAGE) || !answers.containsKey(node);
    long copies = layout.active().stream().map(Member::name).filter(hides).count();
    return copies >= (layout.marksAnswersOnThreeNodes() ? Layout.COPIES : 1)
        && (flaw == Flaw.NO_NOTICE || isNotified(layout, hides));
  }

  private boolean allowsEveryNotice(
      List<Command> run, List<Layout> layouts, Map<String, Answer> answers) {
    if (flaw == Flaw.NO_NOTICE || flaw == Flaw.NOTICE_IS_ONLY_A_MARK) {
      return true;
    }
    for (int step = 0; step < run.size(); step++) {
      if (run.get(step) instanceof Command.EndNotice(long version)
          && !isNotified(layouts.get(step), node -> mayKnowOf(version, answers.get(node)))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayKnowOf(long version, @Nullable Answer answer) {
    return answer == null || !answer.vouches() || answer.view().version() >= version;
  }

  private static boolean isNotified(Layout layout, Predicate<String> mayBe) {
    List<String> nodes = layout.view().toNotify();
    return nodes.isEmpty() || nodes.stream().filter(mayBe).count() >= Layout.COPIES;
  }

  private boolean goOn(Map<String, Answer> answers) {
    Answer running = answers.get(RUNNING);
    Witness witness = running.vouches() ? running.witness().vouching() : running.witness();
    List<VoterReport> poll =
        List.of(
            report(DiskState.CURRENT, witness),
            report(DiskState.WHOLE, answers.get(ON_AN_IMAGE).witness()));
    var marks =
        MarkReplies.read(
            ON_AN_IMAGE, answers, config.founders(), flaw == Flaw.VOUCHES_FOR_ANY_VIEW);
    return new RecoveryRules(3, false).afterMarks(new RecoveryRules.TermFloor(FLOOR), marks, poll)
        instanceof RecoveryRules.Join;
  }

  private static VoterReport report(DiskState disk, Witness witness) {
    return new VoterReport(
        disk, FLOOR, Lineage.START.extendedTo(BEFORE), LogPosition.NONE, witness);
  }

  private static void apply(ManifestMachine machine, Command command) {
    var _ = machine.apply(Versioned.write(new Envelope(Long.MAX_VALUE, command)));
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
