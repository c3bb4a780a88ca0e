package reach.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.manifest.ChangeRequest.Kind.ADDS;
import static reach.manifest.ChangeRequest.Kind.REMOVES;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reach.api.Fence;
import reach.base.Reason;
import reach.manifest.ChangeRequest.Kind;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

/// Which late changes the catalog bars. Every command meets a machine that has just been restored
/// from a checkpoint.
class FencesTest {
  private final ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));
  private long nonce;

  private Outcome apply(Command command) {
    machine.restore(machine.save());
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }

  private long mark() {
    return apply(new Command.Read()).number();
  }

  private ChangeRequest change(Kind kind, @Nullable Fence fence) {
    return new ChangeRequest(new IdempotencyKey(++nonce, 0, 0), null, List.of(kind), fence, null);
  }

  private Verdict commit(ChangeRequest request) {
    return commitTogether(request).stream().findAny().orElse(Verdict.NEW);
  }

  /// The verdicts on a block that is rejected, and none for one that is committed.
  private List<Verdict> commitTogether(ChangeRequest... requests) {
    var id = new BlockId(machine.progress().timeMillis(), ++nonce);
    var commit = new Command.Commit(new Block(id, 1, 100, List.of("n0")), List.of(requests));
    return apply(commit).verdicts();
  }

  private boolean isBarred(Kind kind, long seen, int overtaken) {
    return commit(change(kind, new Fence(seen, 0, overtaken))).refused() == Reason.OVERTAKEN;
  }

  @Test
  void aFirstAttemptYieldsToAnyChangeThatItCouldUndoAndToNoOther() {
    commit(change(ADDS, null));
    assertThat(isBarred(ADDS, 0, 0)).isFalse();
    assertThat(isBarred(REMOVES, 0, 0)).isTrue();
    assertThat(isBarred(REMOVES, mark(), 0)).isFalse();
  }

  @Test
  void aLaterAttemptYieldsOnlyToASenderThatBeganSince() {
    commit(change(ADDS, null));
    long seen = mark();
    commit(change(REMOVES, null));
    commit(change(REMOVES, new Fence(mark(), seen - 1, 1)));
    assertThat(isBarred(ADDS, seen, 1)).isFalse();

    commit(change(REMOVES, new Fence(mark(), seen, 1)));
    assertThat(isBarred(ADDS, seen, FenceTable.MOST_YIELDS - 1)).isTrue();
  }

  @Test
  void anEndlessLineOfNewSendersCannotStarveAnother() {
    int overtaken = 0;
    for (; overtaken < 100; overtaken++) {
      long seen = mark();
      commit(change(REMOVES, new Fence(seen, seen, 0)));
      if (!isBarred(ADDS, seen, overtaken)) {
        break;
      }
    }
    assertThat(overtaken).isEqualTo(FenceTable.MOST_YIELDS);
  }

  @Test
  void aCopyThatOutlivesItsKeyIsBarred() {
    ChangeRequest add = change(ADDS, new Fence(mark(), 0, FenceTable.MOST_YIELDS));
    commit(add);
    assertThat(commit(add)).isEqualTo(Verdict.replay(1));
    apply(new Command.Tick(0, KeyTable.USUAL_MILLIS + 1, 60));

    assertThat(commit(add).refused()).isEqualTo(Reason.OVERTAKEN);
    assertThat(isBarred(ADDS, mark(), 0)).isFalse();
  }

  @Test
  void aMarkOfAnotherClusterIsBarred() {
    assertThat(isBarred(ADDS, 5, 0)).isTrue();
  }

  @Test
  void aChangeYieldsToThoseBeforeItInItsBlock() {
    for (Kind kind : List.of(ADDS, REMOVES)) {
      for (int overtaken : List.of(0, 1)) {
        long seen = mark();
        ChangeRequest later = change(kind, new Fence(seen, seen, 0));
        ChangeRequest held = change(kind.undoes(), new Fence(seen, 0, overtaken));

        assertThat(commitTogether(later, held))
            .extracting(Verdict::refused)
            .containsExactly(null, Reason.OVERTAKEN);
        assertThat(mark()).isEqualTo(seen);
        assertThat(commitTogether(later, change(kind, new Fence(seen, seen, 0)))).isEmpty();
      }
    }
  }

  @Test
  void aChangeThatIsLeftOutOfItsBlockBarsNoOther() {
    commit(change(ADDS, null));
    var stale = new Fence(0, 0, 0);
    assertThat(commitTogether(change(REMOVES, stale), change(ADDS, stale)))
        .extracting(Verdict::refused)
        .containsExactly(Reason.OVERTAKEN, null);
  }

  @Test
  void aMarkOfAnotherClusterStaysBarredAsChangesAreMade() {
    byte[] empty = machine.save();
    for (List<String> names : List.of(List.of("a", "b"), List.of("b", "a"))) {
      machine.restore(empty);
      apply(new Command.Found(names.getFirst()));
      commit(change(ADDS, null));
      long seen = mark();
      machine.restore(empty);
      apply(new Command.Found(names.getLast()));
      assertBarredForGood(seen);
    }
  }

  @Test
  void aMarkFromBeforeALossStaysBarred() {
    apply(new Command.Found("first"));
    byte[] kept = machine.save();
    for (Command loss : List.of(new Command.Fork("next"), new Command.RecordLoss(5))) {
      machine.restore(kept);
      commit(change(ADDS, null));
      long seen = mark();
      machine.restore(kept);
      apply(loss);
      assertBarredForGood(seen);
    }
  }

  @Test
  void aMarkFromBeforeARestoreStaysBarred() {
    apply(new Command.Found("first"));
    long seen = mark();
    long view = machine.layout().view().version();
    var begin = new Command.BeginRestore(view, "a", 5, 1, SketchSpec.DEFAULT);
    apply(new Command.FinishRestore(apply(begin).progress().snapshot()));
    assertBarredForGood(seen);
  }

  @Test
  void forgettingAnOldKeyLetsNoLostMarkBackIn() {
    apply(new Command.Found("first"));
    commit(change(ADDS, null));
    long seen = mark();
    apply(new Command.Fork("next"));
    apply(new Command.Tick(0, KeyTable.USUAL_MILLIS + 1, 60));
    assertThat(isBarred(ADDS, seen, 0)).isTrue();
  }

  private void assertBarredForGood(long seen) {
    for (int change = 0; change < 3; change++) {
      assertThat(isBarred(REMOVES, seen, FenceTable.MOST_YIELDS)).isTrue();
      assertThat(isBarred(ADDS, mark(), 0)).isFalse();
    }
  }

  @Test
  void requestsOfOldReleasesLeaveTheMarkAlone() {
    commit(new ChangeRequest(new IdempotencyKey(1, 1, 1), null));
    for (Command command : List.of(new Command.Found("first"), new Command.Fork("next"))) {
      machine.apply(Versioned.write(new Envelope(0, command, null, null)));
    }
    assertThat(mark()).isZero();
  }
}
