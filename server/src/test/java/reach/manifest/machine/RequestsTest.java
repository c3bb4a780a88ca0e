package reach.manifest.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ChangeLimits;
import reach.base.Json;
import reach.base.Reason;
import reach.change.PairBatch;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.IdempotencyKey;
import reach.manifest.LoadContents;
import reach.manifest.Outcome;
import reach.manifest.Verdict;
import reach.runtime.Versioned;
import reach.sketch.Household;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Keys, loads and erasures, as the catalog judges them. Every command meets a machine that has
/// just been restored from a checkpoint.
class RequestsTest {
  private final ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));
  private long nonce;

  private Outcome apply(Command command) {
    machine.restore(machine.save());
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }

  private Command.Commit block(ChangeRequest... requests) {
    var id = new BlockId(machine.progress().timeMillis(), ++nonce);
    return new Command.Commit(new Block(id, 1, 100, List.of("n0", "n1", "n2")), List.of(requests));
  }

  private Verdict verdict(ChangeRequest request) {
    return apply(block(request)).verdicts().stream().findAny().orElse(Verdict.NEW);
  }

  private void pass(Duration time) {
    long now = machine.progress().timeMillis();
    apply(new Command.Tick(now, now + time.toMillis(), 60));
  }

  private static ChangeRequest keyed(long name, long digest) {
    return new ChangeRequest(new IdempotencyKey(name, 0, digest), null);
  }

  private long open() {
    return apply(block(new ChangeRequest(null, new ChangeRequest.OpenLoad()))).number();
  }

  private static ChangeRequest stage(long load, RoaringBitmap segments) {
    return new ChangeRequest(null, new ChangeRequest.Stage(load, LoadContents.of(10, segments)));
  }

  private static ChangeRequest close(long load, Fate fate) {
    return new ChangeRequest(null, new ChangeRequest.CloseLoad(load, fate));
  }

  @Test
  void aKnownKeyRejectsItsWholeBlockForGood() {
    apply(block(keyed(1, 1), keyed(2, 2)));
    var mixed = block(keyed(3, 3), keyed(1, 1), keyed(2, 9), ChangeRequest.PLAIN);

    List<Verdict> verdicts = apply(mixed).verdicts();
    assertThat(verdicts).extracting(Verdict::firstSnapshot).containsExactly(0L, 1L, 0L, 0L);
    assertThat(verdicts)
        .extracting(Verdict::refused)
        .containsExactly(null, null, Reason.KEY_REUSED, null);
    assertThat(apply(block(keyed(3, 3))).number()).isEqualTo(2);
  }

  @Test
  void aRejectedBlockStaysRejectedOnceItsObstacleHasGone() {
    apply(block(keyed(1, 1)));
    pass(Duration.ofMillis(KeyTable.USUAL_MILLIS));
    var late = block(keyed(1, 1), ChangeRequest.PLAIN);
    assertThat(apply(late).verdicts()).contains(Verdict.replay(1));
    pass(Duration.ofSeconds(1));

    assertThat(apply(late).verdicts()).containsExactly(Verdict.NEW, Verdict.NEW);
    assertThat(machine.progress().snapshot()).isEqualTo(1);
  }

  @Test
  void aKeyKeepsItsFirstFigureForAsLongAsItIsRemembered() {
    var key = new IdempotencyKey(1, 0, 1);
    apply(block(keyed(1, 1)));
    assertThat(apply(new Command.NoteFigure(key, -1)).number()).isEqualTo(-1);
    assertThat(apply(new Command.NoteFigure(key, 7)).number()).isEqualTo(-1);

    pass(Duration.ofMillis(KeyTable.USUAL_MILLIS + 1));
    assertThat(apply(new Command.NoteFigure(key, 7)).number()).isEqualTo(7);
    apply(block(keyed(1, 1)));
    assertThat(apply(new Command.NoteFigure(key, 8)).number()).isEqualTo(8);
  }

  @Test
  void theNewestThousandFoldersOfBackupsAreRemembered() {
    List<String> thousand = LongStream.range(0, 1_000).mapToObj(n -> "/" + n).toList();
    apply(new Command.NoteBackupFolders(thousand, List.of()));
    apply(new Command.NoteBackupFolders(List.of("/0", "/new", "/newer"), List.of("/5")));

    assertThat(apply(new Command.FindBackupFolder(List.of("/1", "/5"))).number()).isZero();
    assertThat(apply(new Command.FindBackupFolder(List.of("/1", "/0", "/2"))).number())
        .isEqualTo(2);
  }

  @Test
  void aBlockWithOneKeyTwiceIsRefused() {
    assertThat(apply(block(keyed(1, 1), keyed(1, 2))).refused()).isEqualTo(Reason.MALFORMED);
  }

  @Test
  void aFullTableRefusesRatherThanForgetAKeyUnderTenMinutesOld() {
    var keys = new KeyTable();
    LongStream.range(0, KeyTable.MAX_KEYS)
        .forEach(
            name -> keys.add(new IdempotencyKey(0, name, 0), new KeyTable.Moment(name + 1, 0, 0)));
    var first = new IdempotencyKey(0, 0, 0);
    var next = new IdempotencyKey(1, 0, 0);
    long tenMinutes = Duration.ofMinutes(10).toMillis();

    assertThat(keys.judge(next, 1, tenMinutes).refused()).isEqualTo(Reason.OVERLOADED);
    assertThat(keys.judge(first, 1, tenMinutes)).isEqualTo(Verdict.replay(1));
    assertThat(keys.judge(next, 1, KeyTable.LEAST_MILLIS)).isEqualTo(Verdict.NEW);
    keys.add(next, new KeyTable.Moment(KeyTable.MAX_KEYS + 1, KeyTable.LEAST_MILLIS, 0));
    assertThat(keys.judge(first, 1, KeyTable.LEAST_MILLIS)).isEqualTo(Verdict.NEW);
    assertThat(keys.judge(new IdempotencyKey(0, 1, 0), 1, KeyTable.LEAST_MILLIS))
        .isEqualTo(Verdict.replay(2));
  }

  @Test
  void figuresOutlastACheckpointInEitherFormAndAddLittleToTheNewer() {
    var keys = new KeyTable();
    var all =
        LongStream.range(0, 1_000).mapToObj(name -> new IdempotencyKey(name, name, 0)).toList();
    all.forEach(key -> keys.add(key, new KeyTable.Moment(key.low() + 1, 0, 0)));
    int bare = written(keys, KeyTable.Figures.BY_PLACE).length;
    all.stream().filter(key -> key.low() % 10 < 8).forEach(key -> keys.note(key, key.low() - 1));

    assertThat(written(keys, KeyTable.Figures.BY_PLACE)).hasSizeLessThan(bare * 11 / 10);
    for (var form : List.of(KeyTable.Figures.BY_NAME, KeyTable.Figures.BY_PLACE)) {
      KeyTable read = KeyTable.read(new WireReader(written(keys, form)), true, form);
      for (IdempotencyKey key : all) {
        assertThat(read.note(key, -7)).isEqualTo(key.low() % 10 < 8 ? key.low() - 1 : -7);
      }
    }
  }

  private static byte[] written(KeyTable keys, KeyTable.Figures form) {
    var out = new WireWriter();
    keys.capture(form).accept(out);
    return out.toBytes();
  }

  @Test
  void aLoadCountsRepeatedPairsOnceUnlessAnEarlierReleaseTookABatch() {
    long load = open();
    var pairs = new PairBatch();
    for (int household = 0; household < 10; household++) {
      pairs.add(Household.of("h" + household), 1);
    }
    var batch = LoadContents.of(pairs.size(), pairs.segments(), pairs.distinctPairs());
    var counted = new ChangeRequest(null, new ChangeRequest.Stage(load, batch));
    var judge = new Command.Judge(close(load, Fate.COMMITTED));
    apply(block(counted));
    apply(block(counted));
    assertThat(apply(judge).load().distinctPairs()).isEqualTo(10);

    apply(block(stage(load, pairs.segments())));
    apply(block(counted));
    assertThat(apply(judge).load().distinctPairs()).isEqualTo(40);
  }

  @Test
  void aLoadSumsItsBatchesAndTakesNoneAfterItsEnd() {
    long load = open();
    apply(block(stage(load, RoaringBitmap.bitmapOf(1, 2)), stage(load, RoaringBitmap.bitmapOf(2))));
    LoadContents contents = apply(new Command.Judge(close(load, Fate.COMMITTED))).load();
    assertThat(contents.rows()).isEqualTo(20);
    assertThat(contents.readSegments()).containsExactly(1, 2);
    assertThat(
            verdict(stage(load, RoaringBitmap.bitmapOfRange(0, ChangeLimits.SEGMENTS + 1)))
                .refused())
        .isEqualTo(Reason.TOO_LARGE);

    assertThat(verdict(close(load, Fate.COMMITTED))).isEqualTo(Verdict.NEW);
    assertThat(verdict(stage(load, new RoaringBitmap())).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(verdict(close(load, Fate.ABANDONED)).refused()).isEqualTo(Reason.CONFLICT);
  }

  @Test
  void batchesThatShareABlockCountTogetherTowardsTheirLoadsLimit() {
    long load = open();
    var most = stage(load, RoaringBitmap.bitmapOfRange(0, ChangeLimits.SEGMENTS));
    var more = stage(load, RoaringBitmap.bitmapOfRange(1, ChangeLimits.SEGMENTS + 1));
    var late = stage(load + 1, RoaringBitmap.bitmapOf(1));

    assertThat(apply(block(most, most, more, late)).verdicts())
        .extracting(Verdict::refused)
        .containsExactly(null, null, Reason.TOO_LARGE, Reason.LOAD_EXPIRED);
    assertThat(verdict(more)).isEqualTo(Verdict.NEW);

    long older = open();
    var replayed =
        block(
            stage(older, RoaringBitmap.bitmapOfRange(0, ChangeLimits.SEGMENTS)),
            stage(older, RoaringBitmap.bitmapOfRange(1, ChangeLimits.SEGMENTS + 1)));
    long before = machine.progress().snapshot();
    machine.apply(Versioned.write(new Envelope(0, replayed, null, null)));
    assertThat(machine.progress().snapshot()).isEqualTo(before + 1);
  }

  @Test
  void theLastSnapshotThatChangedDetailsIsRemembered() {
    assertThat(apply(block(keyed(1, 1))).describedAt()).isZero();
    String stored =
        """
        {"key":{"high":2,"low":0,"digest":2},"effect":{"type":"Describe","known_segments":40},"kinds":["SETS"]}""";
    ChangeRequest describe = Json.read(stored.getBytes(UTF_8), ChangeRequest.class);
    assertThat(Json.write(describe)).asString(UTF_8).isEqualTo(stored);

    assertThat(apply(block(describe, keyed(3, 3))).refused()).isEqualTo(Reason.MALFORMED);
    long snapshot = apply(block(describe)).number();
    assertThat(apply(block(keyed(4, 4))).describedAt()).isEqualTo(snapshot);
    assertThat(apply(new Command.NoteFigure(describe.key(), 99)).number()).isEqualTo(40);
  }

  @Test
  void onlyALoadThatIsStillIdleExpires() {
    long idle = open();
    long resumed = open();
    pass(Duration.ofMillis(LoadTable.IDLE_MILLIS + 1));
    assertThat(machine.idleLoads()).containsExactly(idle, resumed);
    apply(block(stage(resumed, RoaringBitmap.bitmapOf(1))));

    assertThat(verdict(close(resumed, Fate.EXPIRED)).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(verdict(close(idle, Fate.EXPIRED))).isEqualTo(Verdict.NEW);
    assertThat(verdict(close(idle, Fate.COMMITTED)).refused()).isEqualTo(Reason.LOAD_EXPIRED);
    assertThat(machine.idleLoads()).isEmpty();
  }

  @Test
  void anErasureIsCoveredOnlyByCleanStoresAndYoungerBlocks() {
    var erase = new ChangeRequest(null, new ChangeRequest.Erase());
    pass(Duration.ofSeconds(10));
    apply(block(erase));
    pass(Duration.ofSeconds(10));
    apply(block(erase));

    assertThat(machine.newlyPurged(2, 10_000)).isZero();
    assertThat(machine.newlyPurged(0, 30_000)).isZero();
    assertThat(machine.newlyPurged(1, 30_000)).isEqualTo(1);
    assertThat(machine.newlyPurged(2, 20_000)).isEqualTo(1);
    assertThat(apply(new Command.MarkPurged(7, 2)).refused()).isEqualTo(Reason.STALE);
    apply(new Command.MarkPurged(0, 2));
    apply(new Command.MarkPurged(0, 1));
    assertThat(apply(new Command.ReadPurged()).number()).isEqualTo(2);
    assertThat(machine.newlyPurged(2, 30_000)).isZero();
  }
}
