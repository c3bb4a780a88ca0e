package reach.manifest.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.base.BrokenInvariant;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Audit;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.History;
import reach.manifest.ManifestReader;
import reach.manifest.Outcome;
import reach.manifest.Progress;
import reach.manifest.Token;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;
import reach.wire.WireWriter;

class ManifestMachineTest {
  private static final int PIN_SECONDS = 100;
  private static final SketchSpec SEVEN = new SketchSpec(7, 1_000, 12, 5_000, 1);

  private final ManifestMachine machine = fresh();

  private static ManifestMachine fresh() {
    return new ManifestMachine(Configs.of(4, 4, 2), Timeline.FIRST_RELEASED_SPEC);
  }

  private Outcome apply(Command command) {
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }

  private Command.Commit commit(long nonce, int checksum) {
    var id = new BlockId(machine.progress().timeMillis(), nonce);
    return new Command.Commit(new Block(id, checksum, 100, List.of("n0", "n1", "n2")), List.of());
  }

  private void pass(int seconds) {
    long now = machine.progress().timeMillis();
    apply(new Command.Tick(now, now + 1_000L * seconds, PIN_SECONDS));
  }

  private List<BlockId> garbageAmong(Command.Commit commit) {
    return machine
        .audit(new Audit.Request("n0", List.of(commit.block().id()), List.of()))
        .garbage();
  }

  @Test
  void anUpgradeBeginsASnapshotAtTheNewLevelAndEarlierOnesKeepTheirs() {
    apply(new Command.Found("id", SketchSpec.DEFAULT, FormatLevel.SECOND));
    machine.layout().members().forEach(node -> apply(new Command.Boot(node, null, null)));
    long before = apply(commit(1, 11)).number();

    apply(new Command.RaiseLevel(FormatLevel.THIRD));
    machine.restore(machine.save());
    ManifestReader.Head head = apply(new Command.RaiseLevel(FormatLevel.THIRD)).head();

    assertThat(head.snapshot()).isEqualTo(before + 1);
    assertThat(head.isOfThirdLevel(before)).isFalse();
    assertThat(head.isOfThirdLevel(before + 1)).isTrue();
    assertThat(head.specAt(before + 1).spec()).isEqualTo(SketchSpec.DEFAULT);
  }

  @Test
  void anEmptyClusterStaysAtSnapshotZeroWhenItIsUpgraded() {
    apply(new Command.Found("id", SketchSpec.DEFAULT, FormatLevel.SECOND));
    machine.layout().members().forEach(node -> apply(new Command.Boot(node, null, null)));
    ManifestReader.Head head = apply(new Command.RaiseLevel(FormatLevel.THIRD)).head();
    assertThat(head.snapshot()).isZero();
    assertThat(head.isOfThirdLevel(1)).isTrue();
  }

  @Test
  void aRetriedCommitNeverMakesASecondSnapshot() {
    var first = commit(1, 11);
    assertThat(apply(first).number()).isEqualTo(1);
    assertThat(apply(commit(2, 22)).number()).isEqualTo(2);
    assertThat(apply(first).number()).isEqualTo(1);
    apply(new Command.Truncate(0, 2));
    assertThat(apply(first).number()).isEqualTo(1);
    pass(61);
    assertThat(apply(first).number()).isEqualTo(1);
    pass(60);
    // STALE would have its writer send the same changes again.
    assertThat(apply(first).refused()).isEqualTo(Reason.UNAVAILABLE);
    assertThat(machine.progress().snapshot()).isEqualTo(2);
  }

  @Test
  void aBlockOnADrainingNodeIsRejectedForGood() {
    var late = commit(1, 11);
    apply(new Command.SetDraining(0, "n2", true));
    apply(late);
    apply(new Command.SetDraining(1, "n2", false));
    apply(late);
    assertThat(machine.progress().snapshot()).isZero();
    assertThat(apply(commit(2, 11)).number()).isEqualTo(1);
  }

  @Test
  void aBlockIsRejectedIfAHolderHasBootedSinceItWasWritten() {
    long epoch = apply(new Command.Boot(Configs.member(2, 4), null)).number();
    var saved = new Command.Commit(commit(1, 11).block(), List.of(), 0L, epoch);
    apply(new Command.Boot(Configs.member(3, 4), null));
    assertThat(apply(saved).number()).as("n3 is no holder").isEqualTo(1);

    apply(new Command.Boot(Configs.member(2, 4), null));
    var late = new Command.Commit(commit(2, 11).block(), List.of(), 0L, epoch);
    assertThat(apply(late).number()).isEqualTo(BlockLog.REJECTED);
    assertThat(apply(saved).number()).as("a retry").isEqualTo(1);
    assertThat(machine.progress().snapshot()).isEqualTo(1);
  }

  @Test
  void aBlockThatAnOlderReleaseCommittedOnADrainingNodeKeepsItsSnapshot() {
    apply(new Command.SetDraining(0, "n2", true));
    machine.apply(Versioned.write(new Envelope(0, commit(1, 11), null, null)));
    assertThat(machine.progress().snapshot()).isEqualTo(1);
  }

  @Test
  void anIdWithOtherContentsIsRefused() {
    apply(commit(1, 11));
    assertThat(apply(commit(1, 12)).refused()).isEqualTo(Reason.CONFLICT);
  }

  @Test
  void aBlockIsGarbageOnlyOnceBarredOrTruncated() {
    var orphan = commit(1, 11);
    var kept = commit(2, 22);
    apply(kept);
    pass(60);
    assertThat(garbageAmong(orphan)).isEmpty();
    pass(1);
    assertThat(garbageAmong(orphan)).hasSize(1);
    assertThat(apply(orphan).refused()).isEqualTo(Reason.STALE);
    assertThat(garbageAmong(kept)).isEmpty();
    apply(new Command.Truncate(0, 1));
    assertThat(garbageAmong(kept)).hasSize(1);
  }

  @Test
  void aPinLastsUntilItsPeriodAfterTheNextSnapshot() {
    apply(commit(1, 11));
    pass(1);
    pass(10 * PIN_SECONDS);
    assertThat(machine.progress().horizon()).isEqualTo(1);
    apply(new Command.ActivateSpec(2, SEVEN));
    pass(1);
    pass(PIN_SECONDS - 1);
    assertThat(machine.progress().horizon()).isEqualTo(1);
    assertThat(apply(new Command.Read()).specs()).hasSize(2);
    pass(1);
    assertThat(machine.progress().horizon()).isEqualTo(2);
    assertThat(apply(new Command.Read()).specs())
        .containsExactly(new ManifestReader.ActiveSpec(2, 2, SEVEN));
  }

  @Test
  void aRepeatedTickOrRolloutChangesNothing() {
    for (int repeat = 0; repeat < 2; repeat++) {
      apply(new Command.Tick(0, 500, PIN_SECONDS));
      assertThat(apply(new Command.ActivateSpec(2, SEVEN)).number()).isEqualTo(1);
    }
    assertThat(apply(new Command.ActivateSpec(2, SketchSpec.DEFAULT)).refused()).isNotNull();
    assertThat(machine.progress()).isEqualTo(new Progress(1, 0, 0, 500, 0));
  }

  @Test
  void aLateRepeatDoesNotBringBackARevokedToken() {
    var token = new Token("ann", Token.Role.PLANNER, Token.digest("secret"));
    var add = new Command.AddToken(0, token);
    assertThat(apply(add).view().tokens()).containsExactly(token);
    assertThat(apply(add).refused()).isNull();
    apply(new Command.RevokeToken(token));
    assertThat(apply(add).view().tokens()).isEmpty();
  }

  @Test
  void aNameCannotBeTakenByAnotherNode() {
    assertThat(apply(new Command.Boot(Configs.member(5, 4), null)).view().joined()).hasSize(1);
    assertThat(apply(new Command.Boot(Configs.member(5, 3), null)).refused())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void aGarbledCommandIsRefusedBeforeItIsLogged() {
    byte[] sound = Versioned.write(new Envelope(0, commit(1, 11)));
    for (int at = 0; at < sound.length; at++) {
      byte[] garbled = sound.clone();
      garbled[at] ^= (byte) 0x80;
      assertThatThrownBy(() -> machine.check(garbled)).isInstanceOf(Refusal.class);
    }
  }

  /// Other voters may run a build that can apply it, so skipping it would diverge from them.
  @Test
  void aCommittedCommandOfAnotherBuildStopsTheMachine() {
    String newer = "{'view_version':0,'command':{'type':'Drain','node':'n0','force':true}}";
    byte[] command = Versioned.write(Json.MAPPER.readTree(newer.replace('\'', '"')));
    assertThatThrownBy(() -> machine.apply(command))
        .isInstanceOf(BrokenInvariant.class)
        .hasMessageContaining("cannot read a committed command");
  }

  private static String golden(String name) throws IOException {
    try (var in = ManifestMachineTest.class.getResourceAsStream("/reach/manifest/" + name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static byte[] goldenCheckpoint(String name) throws IOException {
    return HexFormat.of().parseHex(golden("checkpoint-" + name + ".hex").replace("\n", ""));
  }

  private void replay(String file) throws IOException {
    for (String json : golden(file).lines().toList()) {
      var stored = new WireWriter();
      stored.writeVarint(1);
      stored.writeText(json);
      assertThat(Versioned.read(machine.apply(stored.toBytes()), Outcome.class).detail()).isEmpty();
    }
  }

  @Test
  void storedHistoriesKeepTheirFormat() throws IOException {
    replay("history-v1.jsonl");
    assertThat(new String(machine.save(), UTF_8))
        .contains(
            "\"lost_eras\":[7]",
            "\"history\":{\"id\":\"b\",\"ancestors\":[{\"id\":\"a\",\"through_snapshot\":0}]}");
  }

  @Test
  void theLogAndNotTheBuildDecidesTheFirstSpec() throws IOException {
    var other = new SketchSpec(5, 500, 3, 9_000, 7);
    machine.restore(new ManifestMachine(Configs.of(5, 4, 3), other).save());
    replay("history-v1.jsonl");
    assertThat(machine.newestSpec().spec()).isEqualTo(new SketchSpec(0, 40_000, 12, 600_000, 1));
    machine.restore(fresh().save());
    replay("found-v1.jsonl");
    apply(new Command.Found("b"));
    assertThat(machine.newestSpec().spec()).isEqualTo(other);
  }

  @Test
  void storedCommandsReplayToTheGoldenCheckpoint() throws IOException {
    replay("commands-v1.jsonl");
    var restored = fresh();
    restored.restore(goldenCheckpoint("v1"));
    assertThat(restored.state()).usingRecursiveComparison().isEqualTo(machine.state());
    replay("requests-v2.jsonl");
    restored.restore(goldenCheckpoint("v2"));
    assertThat(restored.save()).isEqualTo(machine.save());
    replay("requests-v3.jsonl");
    restored.restore(goldenCheckpoint("v3"));
    assertThat(restored.save()).isEqualTo(machine.save());
  }

  /// Release 0.6.0 made the checkpoint from this log. Length 32 is settled and then sent in the
  /// other case, 36 guessed, 40 guessed and made final, 56 sent in both cases, 64 guessed and
  /// corrected, 96 guessed by a batch that never came, and 128 staged in an open load.
  @Test
  void theCasesThatAnEarlierReleaseInferredReplayToItsCheckpoint() throws IOException {
    replay("cases-v3.jsonl");
    var restored = fresh();
    restored.restore(goldenCheckpoint("cases-v3"));

    assertThat(restored.save()).isEqualTo(machine.save());
    assertThat(apply(new Command.ReadDigests()).digests())
        .isEqualTo(
            new DigestSettings(List.of(), DigestCase.UNKNOWN)
                .with(32, DigestCase.ONLY_LOWER)
                .with(36, DigestCase.UNKNOWN)
                .with(40, DigestCase.ONLY_LOWER)
                .with(64, DigestCase.ONLY_UPPER)
                .with(128, DigestCase.UNKNOWN));
  }

  @Test
  void thePresentCommandsAndCheckpointKeepTheirFormat() throws IOException {
    replay("cases-v3.jsonl");
    replay("requests-v4.jsonl");
    assertThat(machine.save()).isEqualTo(goldenCheckpoint("v4"));
    machine.restore(goldenCheckpoint("v4"));
    assertThat(machine.save()).isEqualTo(goldenCheckpoint("v4"));
  }

  @Test
  void aCaptureIsOfItsMomentWhateverIsAppliedBeforeItIsEncoded() throws IOException {
    replay("commands-v1.jsonl");
    byte[] before = machine.save();
    var captured = machine.capture();
    replay("requests-v2.jsonl");
    apply(new Command.Boot(Configs.of(5, 4, 3).self(), null));
    assertThat(captured.get()).isEqualTo(before).isNotEqualTo(machine.save());
  }

  @Test
  void damageToAnyByteOfACheckpointIsRefused() throws IOException {
    byte[] sound = goldenCheckpoint("v1");
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      assertThatThrownBy(() -> machine.restore(damaged)).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void aHistoryIsFoundedOnceAndRemembersWhereItForked() {
    apply(new Command.Found("a"));
    apply(new Command.Found("b"));
    long inA = apply(commit(1, 11)).number();
    apply(new Command.Fork("c"));
    long inC = apply(commit(2, 22)).number();
    apply(new Command.Fork("d"));
    apply(new Command.Fork("c"));
    var restored = fresh();
    restored.restore(machine.save());
    var second = new History.Ancestor("c", inC);
    assertThat(restored.history())
        .contains(new History("d", List.of(new History.Ancestor("a", inA), second)));
    restored.restore(fresh().save());
    assertThat(restored.history()).isEmpty();
  }
}
