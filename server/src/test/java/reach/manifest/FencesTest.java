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
    var id = new BlockId(machine.progress().timeMillis(), ++nonce);
    var commit = new Command.Commit(new Block(id, 1, 100, List.of("n0")), List.of(request));
    return apply(commit).verdicts().stream().findAny().orElse(Verdict.NEW);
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
  void requestsOfOldReleasesLeaveTheMarkAlone() {
    commit(new ChangeRequest(new IdempotencyKey(1, 1, 1), null));
    assertThat(mark()).isZero();
  }
}
