package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.NodeConfig;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.Bulletin;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.IdempotencyKey;
import reach.manifest.Progress;
import reach.manifest.Token;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.sketch.SketchSpec;

/// What must hold before a client is told that its change is saved.
class ConfirmationTest {
  private final NodeConfig config = Configs.ofVoters(3);
  private final ManifestMachine machine = new ManifestMachine(config);
  private final AtomicBoolean logsAreDown = new AtomicBoolean();
  private final ManifestClient manifest =
      new ManifestClient(
          config,
          new MemoryCatalog(machine::apply),
          Hedgers.over(new LocalNetwork().join(new Address("node", 1))),
          (_, _, _) -> {
            if (logsAreDown.get()) {
              throw new Refusal(Reason.UNAVAILABLE, "no log node answers");
            }
          });
  private final Administration admin = new Administration(manifest);

  @Test
  void aRevocationWorksAtOnceButNeitherItNorItsRepeatIsConfirmedUntilItIsMarked() {
    admin.createToken(new Token("leaked", Token.Role.OPERATOR, ""), () -> {}, soon());
    logsAreDown.set(true);

    assertThatThrownBy(() -> admin.revokeToken("leaked", soon())).hasMessageContaining("in force");
    assertThat(machine.layout().view().tokens()).isEmpty();
    assertThatThrownBy(() -> admin.revokeToken("leaked", soon()))
        .hasMessageContaining("may not be safe");

    logsAreDown.set(false);
    assertThatThrownBy(() -> admin.revokeToken("leaked", soon()))
        .hasMessage("there is no token named leaked");
  }

  @Test
  void aRolloutIsNotConfirmedUntilItIsMarked() {
    var spec = new SketchSpec(7, 500, 3, 2_000, 1);
    var sent =
        new Administration(
            manifest,
            new Administration.Sender(
                ChangeRequest.PLAIN, () -> false, (request, attempt, _) -> attempt.apply(request)));
    logsAreDown.set(true);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> sent.changeSpec(_ -> spec, soon())).hasMessageContaining("in force");
    }

    logsAreDown.set(false);
    assertThat(sent.changeSpec(_ -> spec, soon()).number()).isEqualTo(2);
  }

  @Test
  void aBatchThatOutlastsAnEraWaitsForTheNewLeaderToCheckTheShards() {
    var servable = new Bulletin("n0", Progress.START, 0, List.of(), false, null, null);
    manifest.hear(servable);

    assertThatThrownBy(
            () ->
                manifest.whileServable(
                    Deadline.after(Duration.ofMillis(200)),
                    () -> {
                      manifest.noteNewEra();
                      return 1;
                    }))
        .hasMessageContaining("not yet checked the shards");

    manifest.hear(servable);
    assertThat(manifest.whileServable(soon(), () -> 1)).isEqualTo(1);
  }

  @Test
  void aSavedBatchGetsItsFirstAnswerWhileANodeIsFull() {
    var block =
        new Block(
            new BlockId(machine.progress().timeMillis(), 1), 1, 100, List.of("n0", "n1", "n2"));
    long first = manifest.submit(new Command.Commit(block, List.of(adds(1, 1))), soon()).number();
    manifest.hear(new Bulletin("n0", Progress.START, 0, List.of(), false, null, "n1 is full"));

    assertThat(manifest.requireRoom(adds(1, 1), soon())).isPositive().isEqualTo(first);
    assertThatThrownBy(() -> manifest.requireRoom(adds(1, 2), soon()))
        .hasMessageContaining("Idempotency-Key was used");
    assertThatThrownBy(() -> manifest.requireRoom(adds(2, 2), soon()))
        .hasMessageContaining("n1 is full");

    manifest.hear(new Bulletin("n0", Progress.START, 0, List.of(), false, null, null));
    assertThat(manifest.requireRoom(adds(2, 2), soon())).isZero();
  }

  @Test
  void erasuresAndRestoresAreRefusedOnlyWhileANodeIsOverfull() {
    var full = new Bulletin("n0", Progress.START, 0, List.of(), false, null, "n1 is full");
    var overfull =
        new Bulletin("n0", Progress.START, 0, List.of(), false, null, "n1 is full", true);
    for (var effect : List.of(new ChangeRequest.Erase(), new ChangeRequest.Restored(1))) {
      var request = new ChangeRequest(null, effect);
      manifest.hear(overfull);
      assertThatThrownBy(() -> manifest.requireRoom(request, soon()))
          .hasMessageContaining("n1 is full");
      assertThat(manifest.requireRoom(ChangeRequest.PLAIN, soon())).as("a removal").isZero();

      manifest.hear(full);
      assertThat(manifest.requireRoom(request, soon())).isZero();
    }
  }

  @Test
  void aRestoreThatHasNoRoomIsNotTriedAgain() {
    manifest.hear(
        new Bulletin("n0", Progress.START, 0, List.of(), false, null, "n1 is full", true));
    var restored = new ChangeRequest(null, new ChangeRequest.Restored(1));
    assertThatThrownBy(() -> manifest.requireRoom(restored, soon()))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason().retryable()).isFalse());
  }

  @Test
  void aRestoreIsRefusedOnlyByACountOfItsOwnHouseholds() {
    var room = new Bulletin.Room(2, 1, 1);
    manifest.hear(
        new Bulletin(
            "n0", Progress.START, 0, List.of(), false, null, "n1 is full", true, room, 0, null));
    var counted = new ChangeRequest(null, new ChangeRequest.Restored(1));
    var next = new ChangeRequest(null, new ChangeRequest.Restored(2));

    assertThatThrownBy(() -> manifest.requireRoom(counted, soon()))
        .hasMessageContaining("does not fit");
    assertThat(manifest.requireRoom(next, soon())).isZero();
  }

  private static ChangeRequest adds(long name, long digest) {
    var key = new IdempotencyKey(name, 0, digest);
    return new ChangeRequest(key, null, List.of(ChangeRequest.Kind.ADDS), null, null);
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(60));
  }
}
