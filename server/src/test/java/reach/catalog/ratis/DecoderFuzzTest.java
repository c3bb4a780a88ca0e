package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol;
import reach.catalog.CatalogProtocol.CommitReply;
import reach.catalog.CatalogProtocol.Entry;
import reach.catalog.CommitResult;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.Reports;
import reach.catalog.recovery.VoterReport;
import reach.catalog.storage.Checkpoint;
import reach.catalog.storage.NameLog;
import reach.io.SafeFiles;
import reach.runtime.Versioned;
import reach.wire.Checksum;

/// Garbled input is refused or cut back to a true prefix. It never throws anything else.
final class DecoderFuzzTest {
  private static final byte[] EXTREMES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};
  private static final LogPosition HEAD = new LogPosition(5L << 20, 9);

  @Property(seed = "1", tries = 5_000)
  void aGarbledMessageIsDecodedOrRefused(@ForAll Random random) {
    byte[] text = "payload".getBytes(UTF_8);
    decode(Entry::decode, garble(new Entry(CatalogProtocol.Kind.NAMES, text).encode(), random));
    decode(CommitReply::decode, garble(new CommitReply(true, "n1", text).encode(), random));
    decode(
        CommitResult::fromBytes,
        garble(new CommitResult(List.of(text, text), 7).toBytes(), random));
    decode(
        CatalogProtocol::decodeList,
        garble(CatalogProtocol.encodeList(List.of(text, text)), random));
    decode(
        message -> assertThat(CatalogProtocol.decodeNumber(message)).isNotNegative(),
        garble(CatalogProtocol.encodeNumber(1L << 40), random));
    decode(
        message ->
            assertThat(Versioned.read(message, VoterReport.class)).hasNoNullFieldsOrProperties(),
        garble(Versioned.write(Reports.of(VoterReport.DiskState.WHOLE, 7, HEAD)), random));
  }

  /// The checksum is made to fit, so that the garbling reaches the fields behind it.
  @Property(seed = "2", tries = 5_000)
  void aGarbledCheckpointIsDecodedOrRefused(@ForAll Random random) {
    var lineage = new Lineage(List.of(new LogPosition(1, 3)), HEAD);
    byte[] file = garble(new Checkpoint(lineage, 2, new byte[9]).encode("test"), random);
    int end = file.length - Integer.BYTES;
    if (end >= 0) {
      ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).putInt(end, Checksum.of(file, 0, end));
    }
    decode(bytes -> Checkpoint.decode(bytes, "test"), file);
  }

  @Property(seed = "3", tries = 5_000)
  void aGarbledSegmentYieldsAPrefixOfItsEntries(@ForAll Random random, @ForAll boolean open)
      throws IOException {
    byte[] whole = VoterDiskTest.segment(3, 8);
    byte[] bytes = garble(whole, random);

    RaftSegment.Scan scan = new RaftSegment(Path.of("log"), 3, open ? -1 : 8).scan(bytes);

    int kept = scan.entries().size();
    assertThat(scan.entries())
        .isEqualTo(IntStream.range(3, 3 + kept).mapToObj(i -> new LogPosition(1, i)).toList());
    assertThat(Arrays.copyOf(bytes, scan.wholeBytes()))
        .isEqualTo(Arrays.copyOf(whole, scan.wholeBytes()));
    assertThat(open || scan.damaged() || kept == 6).as("a closed segment is whole").isTrue();
  }

  @Property(seed = "4", tries = 300)
  void aGarbledNameLogKeepsAPrefixOrIsRefusedUnchanged(@ForAll Random random) throws IOException {
    Path dir = Files.createTempDirectory("names");
    Path path = dir.resolve("names");
    List<byte[]> entries =
        IntStream.range(0, 20).mapToObj(i -> "x".repeat(i % 4).getBytes(UTF_8)).toList();
    try (NameLog log = NameLog.open(path, "test", 0)) {
      for (byte[] entry : entries) {
        log.put(log.length(), entry);
      }
    }
    byte[] garbled = garble(Files.readAllBytes(path), random);
    Files.write(path, garbled);
    int synced = random.nextInt(entries.size());

    try (NameLog log = NameLog.open(path, "test", synced)) {
      assertThat(log.length()).isGreaterThanOrEqualTo(synced);
      for (int i = (int) log.length(); i < entries.size(); i++) {
        log.put(i, entries.get(i));
      }
      assertThat(log.read(0)).containsExactlyElementsOf(entries);
      NameLog.verify(path, "test", entries.size());
    } catch (Refusal refusal) {
      assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED);
      assertThat(path).hasBinaryContent(garbled);
    } finally {
      SafeFiles.deleteTree(dir);
    }
  }

  private static void decode(Consumer<byte[]> decoder, byte[] bytes) {
    try {
      decoder.accept(bytes);
    } catch (Refusal refusal) {
      assertThat(refusal.reason()).isIn(Reason.MALFORMED, Reason.MISMATCH, Reason.DAMAGED);
    }
  }

  /// One to three edits: a flipped bit, a run of one extreme byte, a cut, or a repeated stretch.
  private static byte[] garble(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
      int from = random.nextInt(bytes.length);
      int to = Math.min(bytes.length, from + 1 + random.nextInt(random.nextBoolean() ? 12 : 60));
      switch (random.nextInt(4)) {
        case 0 -> bytes[from] ^= (byte) (1 << random.nextInt(8));
        case 1 -> Arrays.fill(bytes, from, to, EXTREMES[random.nextInt(EXTREMES.length)]);
        case 2 -> bytes = splice(bytes, from, to);
        default -> bytes = splice(bytes, to, from);
      }
    }
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int upTo, int resumeAt) {
    int rest = bytes.length - resumeAt;
    return ByteBuffer.allocate(upTo + rest).put(bytes, 0, upTo).put(bytes, resumeAt, rest).array();
  }
}
