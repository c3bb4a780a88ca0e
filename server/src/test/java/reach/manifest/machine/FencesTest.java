package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.manifest.ChangeRequest.Kind.ADDS;
import static reach.manifest.ChangeRequest.Kind.REMOVES;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.Fence;
import reach.base.Reason;
import reach.manifest.Audit;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.IdempotencyKey;
import reach.manifest.Outcome;
import reach.manifest.Verdict;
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
    var commit =
        new Command.Commit(new Block(id, 1, 100, List.of("n0", "n1", "n2")), List.of(requests));
    return apply(commit).verdicts();
  }

  private boolean isBarred(Kind kind, long seen, int overtaken) {
    return commit(change(kind, new Fence(seen, 0, overtaken))).refused() == Reason.OVERTAKEN;
  }

  @Test
  void aChangeYieldsToAnyChangeThatItCouldUndoAndToNoOther() {
    commit(change(ADDS, null));
    assertThat(isBarred(ADDS, 0, 0)).isFalse();
    assertThat(isBarred(REMOVES, 0, 0)).isTrue();
    assertThat(isBarred(REMOVES, mark(), 0)).isFalse();
  }

  @Test
  void aChangeYieldsToOneThatItCouldUndoHoweverOftenItWasOvertaken() {
    for (int overtaken : List.of(1, 4, 5, 1_000)) {
      commit(change(ADDS, null));
      long seen = mark();
      commit(change(REMOVES, new Fence(seen, 0, overtaken)));
      assertThat(isBarred(ADDS, seen, overtaken)).isTrue();
    }
  }

  @Test
  void anOvertakenBlockIsKeptForAnotherAttemptButNoAttemptIsJudgedTwice() {
    var block = new Block(new BlockId(0, 1_000), 1, 100, List.of("n0", "n1", "n2"));
    commit(change(ADDS, null));
    var late = List.of(change(REMOVES, new Fence(0, 0, 0)));
    var renewed = List.of(late.getFirst().behind(new Fence(mark(), 0, 1)));
    assertThat(apply(new Command.Commit(block, late, null, null, 2_000L)).verdicts())
        .extracting(Verdict::refused)
        .containsExactly(Reason.OVERTAKEN);
    assertThat(machine.audit(new Audit.Request("n0", List.of(block.id()), List.of())).garbage())
        .isEmpty();
    assertThat(apply(new Command.Commit(block, renewed, null, null, 2_000L)).verdicts())
        .isNotEmpty();

    long before = machine.progress().snapshot();
    for (long attempt : List.of(2_001L, 2_001L, 2_002L)) {
      assertThat(apply(new Command.Commit(block, renewed, null, null, attempt)).number())
          .isEqualTo(before + 1);
    }
    assertThat(machine.progress().snapshot()).isEqualTo(before + 1);
  }

  @Test
  void aSenderYieldsToEveryChangeButItsOwn() {
    commit(change(REMOVES, new Fence(0, 0, 0, 1L)));
    assertThat(commit(change(ADDS, new Fence(0, 0, 0, 1L)))).isEqualTo(Verdict.NEW);
    long seen = mark();
    commit(change(REMOVES, new Fence(seen, seen, 0, 2L)));
    commit(change(REMOVES, new Fence(seen, seen, 0, 1L)));
    assertThat(commit(change(ADDS, new Fence(seen, seen, 0, 1L))).refused())
        .isEqualTo(Reason.OVERTAKEN);
  }

  /// A sender with the gateway that serves it. Each step is one message to the catalog.
  private final class Client {
    private final List<Kind> kinds;
    private final IdempotencyKey key = new IdempotencyKey(++nonce, 0, 0);
    private final long beganAt;
    private @Nullable ChangeRequest attempt;
    private boolean queues;
    private int overtaken;
    private long lastHeardAt;

    Client(List<Kind> kinds, long now) {
      this.kinds = kinds;
      beganAt = now;
    }

    /// Returns whether the change has been made.
    boolean step(long now, long waitedMillis) {
      ChangeRequest request = attempt;
      if (request == null) {
        attempt = new ChangeRequest(key, null, kinds, new Fence(mark(), 0, overtaken), null);
        lastHeardAt = now;
      } else if (queues) {
        var waiter = new Command.Waiter(request, 0, waitedMillis);
        Outcome outcome = apply(new Command.Queue(List.of(waiter)));
        Reason next = outcome.verdicts().getFirst().refused();
        queues = next == Reason.STALE;
        attempt = request.waitedAt() == null ? request.waitingSince(outcome.number()) : request;
        if (next == Reason.OVERTAKEN) {
          attempt = null;
          overtaken++;
        }
      } else {
        queues = !commit(request).equals(Verdict.NEW);
        return !queues;
      }
      return false;
    }

    boolean undoes(Client other) {
      return kinds.stream().map(Kind::undoes).anyMatch(other.kinds::contains);
    }
  }

  /// Eight senders take steps in a random order, and one of them is a fifth as fast as the others.
  private List<Client> run(int seed, long waitedMillis) {
    var random = new Random(seed);
    List<List<Kind>> mixes = List.of(List.of(ADDS), List.of(REMOVES), List.of(ADDS, REMOVES));
    var senders = new Client[8];
    List<Client> made = new ArrayList<>();
    for (int now = 0; now < 3_000; now++) {
      int at = random.nextInt(5 * senders.length - 4);
      at = (at + 4) / 5;
      if (senders[at] == null) {
        senders[at] = new Client(mixes.get(random.nextInt(mixes.size())), now);
      } else if (senders[at].step(now, random.nextInt(8) == 0 ? waitedMillis : 0)) {
        made.add(senders[at]);
        senders[at] = null;
      }
    }
    assertThat(made).hasSizeGreaterThan(100);
    // Nobody is starved: each change that was under way at half time has been made.
    assertThat(senders).allMatch(left -> left == null || left.beganAt > 1_500);
    return made;
  }

  /// Any sender may have gone just after it last read the mark.
  @ParameterizedTest
  @ValueSource(longs = {0, Turn.MAX_MILLIS})
  void noChangeUndoesOneThatBeganAfterItsSenderWasLastHeard(long waitedMillis) {
    List<Client> made = run(1, waitedMillis);
    for (int later = 0; later < made.size(); later++) {
      Client last = made.get(later);
      assertThat(made.subList(0, later))
          .noneMatch(earlier -> last.undoes(earlier) && earlier.beganAt > last.lastHeardAt);
    }
  }

  @Test
  void amongBusySendersNoChangeIsOvertakenTwice() {
    assertThat(run(2, 0)).extracting(client -> client.overtaken).containsOnly(0, 1);
  }

  @Test
  void anEndlessLineOfNewSendersCannotStarveAnother() {
    var slow = new Client(List.of(ADDS), 0);
    int steps = 0;
    while (!slow.step(0, 0)) {
      assertThat(++steps).isLessThan(5);
      commit(change(REMOVES, new Fence(mark(), mark(), 0)));
    }
    assertThat(slow.overtaken).isOne();
  }

  @Test
  void aTurnThatNobodyUsesEndsWithTime() {
    commit(change(REMOVES, null));
    var gone = new Command.Waiter(change(ADDS, new Fence(0, 0, 0)), 0, 0);
    apply(new Command.Queue(List.of(gone)));
    assertThat(commit(change(ADDS, null))).isEqualTo(Verdict.NEW);
    apply(new Command.Tick(0, 5_000, 60));
    assertThat(commit(change(REMOVES, null)).refused()).isEqualTo(Reason.OVERTAKEN);
    apply(new Command.Tick(5_000, 6_000, 60));
    assertThat(commit(change(REMOVES, null))).isEqualTo(Verdict.NEW);
  }

  @Test
  void aCopyThatOutlivesItsKeyIsBarred() {
    ChangeRequest add = change(ADDS, new Fence(mark(), 0, 5));
    commit(add);
    assertThat(commit(add)).isEqualTo(Verdict.replay(1));
    apply(new Command.Tick(0, KeyTable.USUAL_MILLIS + 1, 60));

    assertThat(commit(add).refused()).isEqualTo(Reason.OVERTAKEN);
    assertThat(commit(change(ADDS, new Fence(mark(), mark(), 0)))).isEqualTo(Verdict.NEW);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noRepeatIsMadeTwiceAsHoursPass(int seed) {
    var random = new Random(seed);
    List<ChangeRequest> made = new ArrayList<>();
    List<Long> began = new ArrayList<>();
    List<Verdict> repeats = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      began.add(mark());
      made.add(change(random.nextBoolean() ? ADDS : REMOVES, new Fence(mark(), mark(), 0)));
      assertThat(commit(made.getLast())).isEqualTo(Verdict.NEW);
      long now = machine.progress().timeMillis();
      apply(new Command.Tick(now, now + random.nextLong(KeyTable.USUAL_MILLIS * 5 / 4), 60));
      int earlier = Math.max(0, step - random.nextInt(4));
      repeats.add(commit(made.get(earlier).behind(new Fence(mark(), began.get(earlier), 1))));
    }
    assertThat(repeats)
        .allMatch(repeat -> repeat.firstSnapshot() > 0 || repeat.refused() == Reason.KEY_EXPIRED)
        .extracting(Verdict::refused)
        .contains(null, Reason.KEY_EXPIRED);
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
    apply(new Command.FinishRestore(apply(begin).progress().truncated()));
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
      assertThat(isBarred(REMOVES, seen, 5)).isTrue();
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
