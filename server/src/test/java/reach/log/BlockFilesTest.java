package reach.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.runtime.SystemDisk;
import reach.sketch.Pieces;
import reach.sketch.Sharding;

class BlockFilesTest {
  private static final BlockId ID = new BlockId(1_000, -2);
  private static final byte[][] SLICES = {{1, 2, 3}, {}, {1, 4}};
  private static final byte[] BYTES = BlockFormat.encode(ID, BlockParts.of(SLICES));
  private static final Block BLOCK = blockOf(BYTES);

  private BlockFiles files;
  private Path file;

  @BeforeEach
  void storeOneBlock(@TempDir Path data) throws IOException {
    files = new BlockFiles(new SystemDisk(), data, SLICES.length);
    file = data.resolve("log").resolve(ID.toString());
    files.put(BYTES);
  }

  private static Block blockOf(byte[] bytes) {
    return new Block(ID, BlockFormat.header(bytes, 3).checksum(), bytes.length, List.of("n0"));
  }

  private static void assertRefused(Reason reason, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(Refusal.class, e -> assertThat(e.reason()).isEqualTo(reason));
  }

  @Test
  void aBlockIsStoredAsTheGoldenFile() throws IOException {
    try (var golden = getClass().getResourceAsStream("block-v1.hex")) {
      assertThat(HexFormat.of().formatHex(Files.readAllBytes(file)))
          .isEqualTo(new String(golden.readAllBytes(), UTF_8).replace("\n", ""));
    }
    assertThat(files.parts(BLOCK, 3, 0, 3).orElseThrow().slices()).isDeepEqualTo(SLICES);
    assertThat(files.parts(BLOCK, 3, 2, 3).orElseThrow().slices())
        .isDeepEqualTo(new byte[][] {SLICES[2]});
  }

  @Test
  void everyGroupReadsTheSharedPartBeforeItsOwnSlice() throws IOException {
    byte[] bytes = BlockFormat.encode(ID, new BlockParts(new byte[] {1, 9}, SLICES));
    Files.write(file, bytes);
    assertThat(HexFormat.of().formatHex(bytes))
        .startsWith("52424c4b02000000")
        .endsWith("01020301040109");
    BlockParts parts = files.parts(blockOf(bytes), 3, 1, 3).orElseThrow();
    assertThat(parts.forStore(0)).containsExactly(1, 9);
    assertThat(parts.forStore(1)).containsExactly(1, 9, 4);
  }

  @Test
  void aBlockInPiecesGivesEachOfItsSetsRunsOfThem() throws IOException {
    byte[][] four = {{2, 10}, {2, 11}, {2, 12}, {2, 13}};
    byte[] bytes =
        BlockFormat.encode(ID, new BlockParts(new byte[0], four, new Pieces(6, List.of(3, 2))));
    Files.write(file, bytes);
    Block block = blockOf(bytes);

    assertThat(HexFormat.of().formatHex(bytes))
        .startsWith("52424c4b03000000")
        .contains("06000000" + "02000000" + "03000000" + "00000000")
        .endsWith("020a020b020c020d");
    assertThat(files.parts(block, 2, 0, 2).orElseThrow().slices())
        .isDeepEqualTo(new byte[][] {{2, 10, 11}, {2, 12, 13}});
    assertThat(files.parts(block, 3, 1, 3).orElseThrow().slices())
        .isDeepEqualTo(new byte[][] {{2, 11, 12}, {2, 13}});
    assertThat(files.parts(block, 4, 0, 4)).isEmpty();
    assertThat(files.whole(ID)).isEqualTo(bytes);
  }

  @Test
  void aBlockMayBeShorterThanTheFoundingSetsHeader(@TempDir Path data) throws IOException {
    var ofMany = new BlockFiles(new SystemDisk(), data, 200);
    byte[][] one = {{2, 10}};
    byte[] bytes =
        BlockFormat.encode(ID, new BlockParts(new byte[0], one, new Pieces(600, List.of(1))));
    ofMany.put(bytes);
    ofMany.put(bytes);
    assertThat(ofMany.parts(blockOf(bytes)).slices()).isDeepEqualTo(one);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aBlockOfEitherVersionIsRepairedToTheSameBytes(int sharedBytes) throws IOException {
    byte[] bytes = BlockFormat.encode(ID, new BlockParts(new byte[sharedBytes], SLICES));
    Files.write(file, bytes);
    var read = new SliceRead(List.of(blockOf(bytes)), 3, 0, 3);
    assertThat(
            BlockFormat.encode(
                ID, read.parse(read.answer(new BlockCutter(files, new Sharding(3, 3)))).getFirst()))
        .isEqualTo(bytes);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "0, true", "2, true"})
  void damageToAnyByteAndEveryCutAreRefused(int sharedBytes, boolean inPieces) throws IOException {
    Pieces pieces = inPieces ? new Pieces(6, List.of(1, 3)) : null;
    byte[] bytes = BlockFormat.encode(ID, new BlockParts(new byte[sharedBytes], SLICES, pieces));
    for (int at = 0; at < bytes.length; at++) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, at))) {
        Files.write(file, damaged);
        assertRefused(Reason.DAMAGED, () -> files.parts(blockOf(bytes), 3, 0, 3).orElseThrow());
        assertRefused(Reason.DAMAGED, () -> files.verify(ID));
        assertRefused(Reason.DAMAGED, () -> files.put(damaged));
      }
    }
  }

  @Test
  void aDamagedBlockServesItsSoundSlicesUntilItIsReplaced() throws IOException {
    byte[] damaged = BYTES.clone();
    damaged[damaged.length - 1] ^= 1;
    Files.write(file, damaged);
    assertRefused(Reason.DAMAGED, () -> files.verify(ID));
    assertThat(files.inventory("n0").damaged()).containsExactly(ID);
    assertThat(files.parts(BLOCK, 3, 0, 1).orElseThrow().slices()[0]).isEqualTo(SLICES[0]);
    files.put(BYTES);
    assertThat(files.inventory("n0").sound()).containsExactly(ID);
  }

  /// A link to itself fails to open, as any file does when no descriptor is left.
  @Test
  void aBlockThatCannotBeOpenedForAWhileIsNotTakenForDamaged() throws IOException {
    Path aside = Files.move(file, file.resolveSibling("aside"));
    Files.createSymbolicLink(file, file);
    assertRefused(Reason.UNAVAILABLE, () -> files.verify(ID));
    assertThat(files.isSound(ID)).isFalse();

    Files.delete(file);
    Files.move(aside, file);
    assertThat(files.isUnchecked(ID)).isTrue();
    files.adopt(ID);
    assertThat(files.inventory("n0").sound()).containsExactly(ID);
  }

  @Test
  void anotherValidBlockInItsPlaceIsRefused() throws IOException {
    Files.write(file, BlockFormat.encode(new BlockId(1_000, 3), BlockParts.of(SLICES)));
    assertRefused(Reason.DAMAGED, () -> files.parts(BLOCK, 3, 0, 1).orElseThrow().slices());
    Files.write(file, BlockFormat.encode(ID, BlockParts.of(new byte[][] {{1}, {}, {}})));
    assertRefused(Reason.DAMAGED, () -> files.parts(BLOCK, 3, 0, 1).orElseThrow().slices());
  }

  @Test
  void aNewerFormatIsNotTakenForDamage() throws IOException {
    Files.write(file, NewerBlocks.from(BYTES, SLICES.length));
    assertRefused(Reason.MISMATCH, () -> files.verify(ID));
    assertThat(files.inventory("n0").damaged()).isEmpty();
  }

  @Test
  void theOldestBlockCountsHalfWrittenFilesAndOnlyARepairMayPrecedeIt() throws IOException {
    assertThat(files.oldestMillis(5_000)).isEqualTo(ID.bornMillis());
    Files.move(file, file.resolveSibling(ID + "-1.tmp"));
    assertThat(files.oldestMillis(5_000)).isEqualTo(ID.bornMillis());
    files.inventory("n0");
    assertThat(files.oldestMillis(5_000)).isEqualTo(5_000);

    assertRefused(Reason.UNAVAILABLE, () -> files.put(BYTES));
    files.repair(BYTES);
    assertThat(file).hasBinaryContent(BYTES);
  }

  @Test
  void aRepeatIsAcceptedAndOtherContentsAreNot() throws IOException {
    files.put(BYTES);
    assertRefused(
        Reason.CONFLICT,
        () -> files.put(BlockFormat.encode(ID, BlockParts.of(new byte[][] {{1}, {}, {}}))));
    assertThat(file).hasBinaryContent(BYTES);
  }
}
