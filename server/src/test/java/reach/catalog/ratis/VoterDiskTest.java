package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.catalog.storage.Checkpoint;
import reach.catalog.storage.NameLog;
import reach.cluster.Address;

/// Starts from a disk with two names, a checkpoint at entry 3, and entries 0 to 8 in three
/// segments.
final class VoterDiskTest {
  @TempDir Path dir;
  private Path log;

  @BeforeEach
  void fillDisk() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      disk.names().put(0, "acme/1".getBytes(UTF_8));
      disk.names().put(1, "zenith/22".getBytes(UTF_8));
      disk.save(
          new Checkpoint(
              new Lineage(List.of(), new LogPosition(1, 3)), 2, "state".getBytes(UTF_8)));
      disk.markCaughtUp();
    }
    log = dir.resolve("raft/" + RatisSettings.groupId("test").getUuid() + "/current");
    Files.write(log.resolve("log_0-2"), segment(0, 2));
    Files.write(log.resolve("log_3-5"), segment(3, 5));
    Files.write(log.resolve("log_inprogress_6"), segment(6, 8));
  }

  @Test
  void formatsMatchTheirGoldenFiles() throws IOException {
    assertThat(dir.resolve("names")).hasBinaryContent(golden("names-v1.bin"));
    var lineage = new Lineage(List.of(new LogPosition(1, 3)), new LogPosition(5L << 20, 9));
    byte[] second = golden("checkpoint-v2.bin");
    byte[] third = golden("checkpoint-v3.bin");
    List<Address> voters = List.of(new Address("host", 7402, "n7"));
    assertThat(new Checkpoint(lineage, 2, "state".getBytes(UTF_8), voters).encode("test"))
        .isEqualTo(third);
    assertThat(Checkpoint.decode(third, "test").voters()).isEqualTo(voters);
    assertThat(Checkpoint.decode(second, "test").lineage()).isEqualTo(lineage);
    assertThat(Checkpoint.decode(golden("checkpoint-v1.bin"), "test").encode("test"))
        .isEqualTo(Files.readAllBytes(dir.resolve("checkpoint")));
    byte[] entry =
        new CatalogProtocol.Entry(CatalogProtocol.Kind.NAMES, new byte[] {7, 8}).encode();
    assertThat(HexFormat.of().formatHex(entry)).isEqualTo("0101020708");
  }

  @Test
  void damageToAnyByteIsFound() throws IOException {
    VoterDisk.verify(dir, "test");
    for (Path file :
        List.of(dir.resolve("names"), dir.resolve("checkpoint"), log.resolve("log_3-5"))) {
      byte[] whole = Files.readAllBytes(file);
      for (int i = 0; i < whole.length; i++) {
        byte[] flipped = whole.clone();
        flipped[i] ^= (byte) (1 << (i % 8));
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, i))) {
          Files.write(file, damaged);
          assertDamaged();
          assertThat(file).hasBinaryContent(damaged);
        }
      }
      Files.write(file, whole);
    }
  }

  @Test
  void namesPastTheCheckpointMayBeTornButNotChanged() throws IOException {
    Path names = dir.resolve("names");
    int synced = (int) Files.size(names);
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      disk.names().put(2, "unsynced".getBytes(UTF_8));
    }
    byte[] whole = Files.readAllBytes(names);
    for (int end = synced; end <= whole.length; end++) {
      Files.write(names, Arrays.copyOf(whole, end));
      VoterDisk.verify(dir, "test");
    }
    Files.write(names, Arrays.copyOf(Arrays.copyOf(whole, synced), whole.length));
    VoterDisk.verify(dir, "test");

    whole[whole.length - 1] ^= 1;
    Files.write(names, whole);
    assertDamaged();
  }

  @Test
  void aWriteTornAtAnyByteIsNotDamage() throws IOException {
    byte[] whole = segment(6, 8);
    for (int i = 0; i < whole.length; i++) {
      for (int padded : new int[] {i, 4096}) {
        Files.write(
            log.resolve("log_inprogress_6"), Arrays.copyOf(Arrays.copyOf(whole, i), padded));
        VoterDisk.verify(dir, "test");
      }
    }
    assertThat(reopen()).isEqualTo(DiskState.WHOLE);
    assertThat(log.resolve("log_inprogress_6")).hasBinaryContent(segment(6, 7));
  }

  @Test
  void aWriteWhoseLaterPagesAloneReachedTheDiskIsNotTakenForLostEntries() throws IOException {
    Path open = log.resolve("log_inprogress_6");
    byte[] before = segment(6, 8);
    ByteArrayOutputStream entry = new ByteArrayOutputStream();
    entry.write(before);
    entry.write(new byte[] {(byte) 0x80, 0x60});
    entry.write("x".repeat(0x3100).getBytes(UTF_8));
    for (int page = 0; page < 3; page++) {
      byte[] torn = entry.toByteArray();
      Arrays.fill(torn, Math.max(before.length, 4096 * page), 4096 * (page + 1), (byte) 0);
      Files.write(open, torn);

      assertThat(reopen()).as("without page %d", page).isEqualTo(DiskState.WHOLE);
      assertThat(dir.resolve("torn")).isNotEmptyDirectory();
      assertThat(open).hasBinaryContent(before);
    }
    Files.write(open, entry.toByteArray());
    assertThat(reopen()).as("with no page missing").isEqualTo(DiskState.DAMAGED);
  }

  /// A sync of the same file would skip the pages whose write has failed once.
  @Test
  void theOpenSegmentIsWrittenAgainAtEveryStart() throws IOException {
    Path open = log.resolve("log_inprogress_6");
    Path earlier = Files.createLink(dir.resolve("earlier"), open);

    assertThat(reopen()).isEqualTo(DiskState.WHOLE);

    assertThat(open).hasBinaryContent(segment(6, 8));
    assertThat(Files.isSameFile(open, earlier)).isFalse();
  }

  @Test
  void aCopyOfTheFilesIsSuspectUntilTheVoterHasCaughtUpOnIt() throws IOException {
    Path original = Files.move(dir.resolve("joined"), dir.resolve("original"));
    Files.copy(original, dir.resolve("joined"), StandardCopyOption.COPY_ATTRIBUTES);
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      assertThat(disk.diskState()).isEqualTo(DiskState.SUSPECT);
      disk.markCaughtUp();
    }
    assertThat(reopen()).isEqualTo(DiskState.WHOLE);
  }

  @Test
  void aDamagedLogKeepsItsWholePrefixAndACopyOfTheRest() throws IOException {
    byte[] bytes = segment(3, 5);
    bytes[bytes.length - 1] ^= 1;
    Files.write(log.resolve("log_3-5"), bytes);
    assertThat(reopen()).isEqualTo(DiskState.DAMAGED);
    assertThat(segments(log)).containsExactly("log_0-2", "log_inprogress_3");
    assertThat(log.resolve("log_inprogress_3")).hasBinaryContent(segment(3, 4));
    assertThat(segments(dir.resolve("damaged"))).containsExactly("log_3-5", "log_inprogress_6");
    assertThat(reopen()).isEqualTo(DiskState.DAMAGED);
  }

  @Test
  void aCrashWhileInstallingACheckpointDropsTheOvertakenLog() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      disk.save(new Checkpoint(new Lineage(List.of(), new LogPosition(2, 7)), 2, new byte[0]));
    }
    assertThat(reopen()).isEqualTo(DiskState.WHOLE);
    assertThat(segments(log)).isEmpty();
  }

  @Test
  void aCrashWhilePurgingIsNotDamage() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      disk.save(new Checkpoint(new Lineage(List.of(), new LogPosition(1, 6)), 2, new byte[0]));
    }
    Files.delete(log.resolve("log_3-5"));
    assertThat(reopen()).isEqualTo(DiskState.WHOLE);
    assertThat(segments(log)).containsExactly("log_inprogress_6");
  }

  @Test
  void anotherClustersFilesAreRecognisedAndStay() throws IOException {
    assertThat(VoterDisk.ofAnotherCluster(dir, "test")).isEmpty();
    assertThat(VoterDisk.ofAnotherCluster(dir, "other")).contains(dir.resolve("checkpoint"));
    assertThatThrownBy(() -> VoterDisk.open(dir, "other")).hasMessageContaining("of cluster test");
    assertThat(segments(log)).hasSize(3);

    Files.write(dir.resolve("checkpoint"), new byte[20]);
    assertThat(VoterDisk.ofAnotherCluster(dir, "test")).isEmpty();
    assertThat(VoterDisk.ofAnotherCluster(dir, "other")).contains(log.getParent());
  }

  @Test
  void namesAreReadFromAnyIndexAndAReplayAddsNone() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      NameLog names = disk.names();
      names.put(1, "zenith/22".getBytes(UTF_8));
      assertThatThrownBy(() -> names.put(1, new byte[1])).hasMessageContaining("not the committed");
      for (int i = 2; i < 50; i++) {
        names.put(i, new byte[i]);
      }
      assertThat(names.read(1).getFirst()).asString(UTF_8).isEqualTo("zenith/22");
      for (int from = 2; from < 50; from++) {
        assertThat(names.read(from)).hasSize(50 - from).first().isEqualTo(new byte[from]);
      }
      assertThat(names.read(50)).isEmpty();
    }
  }

  @Test
  void theScrubFindsDamageThatNobodyReads() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      Files.write(dir.resolve("checkpoint"), new byte[20]);
      disk.scrub();
      assertThatThrownBy(disk::scrub).hasMessageContaining("checkpoint fails its checksum");
    }
  }

  private byte[] golden(String name) throws IOException {
    try (var file = getClass().getResourceAsStream(name)) {
      return file.readAllBytes();
    }
  }

  private void assertDamaged() {
    assertThatThrownBy(() -> VoterDisk.verify(dir, "test"))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED));
  }

  private DiskState reopen() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      return disk.diskState();
    }
  }

  private static List<String> segments(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.startsWith("log_"))
          .sorted()
          .toList();
    }
  }

  static byte[] segment(int first, int last) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write("RaftLog1".getBytes(UTF_8));
    for (int index = first; index <= last; index++) {
      ByteArrayOutputStream entry = new ByteArrayOutputStream();
      LogEntryProto.newBuilder().setTerm(1).setIndex(index).build().writeDelimitedTo(entry);
      CRC32C crc = new CRC32C();
      crc.update(entry.toByteArray());
      entry.writeTo(file);
      file.write(ByteBuffer.allocate(4).putInt((int) crc.getValue()).array());
    }
    return file.toByteArray();
  }
}
