package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Refusal;
import reach.io.s3.S3Access;

class ArchiveTest {
  @TempDir Path place;
  private Archive archive;

  @BeforeEach
  void open() {
    archive = new Location(place.toString(), null).open();
  }

  private static Backup backup(String cluster, long snapshot) {
    return TestBackups.list(cluster, snapshot, List.of(), List.of());
  }

  private ChunkWriter writer() {
    return new ChunkWriter(archive, BackupGeneration.join(archive), List.of());
  }

  private Path newestList() throws IOException {
    try (Stream<Path> lists = Files.list(place.resolve("backups"))) {
      return lists.sorted().toList().getLast();
    }
  }

  @Test
  void aSlowBackupDoesNotHideANewerOneThatOvertookIt() {
    archive.finish(backup("a", 100), BackupGeneration.join(archive), 0, false);
    archive.finish(backup("a", 99), BackupGeneration.join(archive), 0, false);
    assertThat(archive.find(null)).isEqualTo(backup("a", 100));
    assertThat(archive.find(99L)).isEqualTo(backup("a", 99));
    assertThatThrownBy(() -> archive.find(98L)).hasMessageContaining("[100, 99]");
  }

  @Test
  void aRebuiltClusterHasTheNewestBackupThoughItsSnapshotsAreLower() {
    archive.finish(backup("b", 100), BackupGeneration.join(archive), 0, false);
    archive.finish(backup("a", 3), BackupGeneration.join(archive), 0, true);
    assertThat(archive.find(null)).isEqualTo(backup("a", 3));
  }

  @Test
  void chunksWithoutAListAreAnUnfinishedBackup() {
    assertThatThrownBy(() -> archive.find(null)).hasMessage("there is no backup in " + place);
    writer().save(new byte[5]);
    assertThatThrownBy(() -> archive.find(null)).hasMessageContainingAll(place + " is unfinished");
  }

  @Test
  void damageToAnyByteOfTheNewestListIsRefusedByName() throws IOException {
    archive.finish(backup("a", 1), BackupGeneration.join(archive), 0, false);
    archive.finish(backup("a", 2), BackupGeneration.join(archive), 0, false);
    Path list = newestList();
    byte[] sound = Files.readAllBytes(list);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << at % 8);
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(list, damaged);
        assertThatThrownBy(() -> archive.find(null))
            .hasMessageContaining(list.getFileName() + " fails its checksum");
      }
    }
    assertThat(new Succession(archive, "a").previous()).contains(backup("a", 2));
    Files.delete(place.resolve(ListName.Copy.SPARE.path(archive.locate(null))));
    assertThat(new Succession(archive, "a").previous()).isEmpty();
    assertThat(archive.find(1L)).isEqualTo(backup("a", 1));
  }

  @Test
  void aListUnderAnotherOnesNameOrOfALaterFormatIsRefused() throws IOException {
    archive.finish(backup("a", 2), BackupGeneration.join(archive), 0, false);
    Files.write(newestList(), backup("a", 1).toBytes());
    assertThatThrownBy(() -> archive.find(null)).hasMessageContaining("the list of snapshot 1");
    Files.write(newestList(), Backup.sealed("{\"format\":6,\"more\":0}".getBytes(UTF_8)));
    assertThatThrownBy(() -> archive.find(null)).hasMessageContaining("format version 6");
  }

  @Test
  void theNextBackupRepairsADamagedChunkThatItNeeds() throws IOException {
    byte[] content = "pairs".getBytes(UTF_8);
    Chunk chunk = writer().save(content);
    for (String damaged : List.of("pairz", "pair", "pairs!")) {
      Files.writeString(place.resolve(chunk.path()), damaged);
      assertThatThrownBy(() -> archive.load(chunk)).hasMessageContaining(chunk.path());
      assertThat(archive.load(writer().save(content))).isEqualTo(content);
    }
  }

  @Test
  void aChunkThatCannotBeReadIsSentAgainAndIsNamedInARefusal() {
    byte[] content = "pairs".getBytes(UTF_8);
    Chunk chunk = writer().save(content);
    Archive rotten =
        TestBackups.open(
            place,
            (operation, name) -> {
              if (name.equals(chunk.path()) && !operation.equals("put")) {
                throw new IOException("unreadable");
              }
            });
    assertThatThrownBy(() -> rotten.load(chunk))
        .hasMessageContainingAll(chunk.path(), "unreadable");
    var writer = new ChunkWriter(rotten, BackupGeneration.join(rotten), List.of());
    writer.save(content);
    assertThat(writer.sentBytes()).isEqualTo(content.length);
  }

  @Test
  void aNodeWhoseMountIsAwayWritesNothingToItsOwnDisk(@TempDir Path own) {
    Archive local = new Location(own.toString(), null).open();
    BackupGeneration generation = BackupGeneration.join(archive);
    assertThatThrownBy(() -> new ChunkWriter(local, generation, List.of()).save(new byte[1]))
        .hasMessageContaining("is not shared");
    assertThatThrownBy(() -> local.finish(backup("a", 1), generation, 0, false))
        .hasMessageContaining("unmounted");
    assertThat(own).isEmptyDirectory();
  }

  @Test
  void manyWritersMaySaveOneChunkAtOnce() {
    byte[] content = new byte[100_000];
    var _ = BackupGeneration.join(archive);
    assertThat(
            IntStream.range(0, 16).parallel().mapToObj(_ -> archive.load(writer().save(content))))
        .allSatisfy(loaded -> assertThat(loaded).isEqualTo(content));
  }

  @Test
  void unusedNamesAreLeftOutAndOnlyChangedPagesAreSentAgain() {
    RoaringBitmap used = RoaringBitmap.bitmapOf(1, 3, 70_000);
    List<Chunk> pages = SavedNames.save(used, n -> "é\n" + n, writer(), () -> {});
    assertThat(SavedNames.load(archive, pages.getFirst()))
        .hasSize(65_536)
        .startsWith("", "é\n1", "", "é\n3", "");
    used.add(70_001);
    List<Chunk> later = SavedNames.save(used, n -> "é\n" + n, writer(), () -> {});
    assertThat(later.getFirst()).isEqualTo(pages.getFirst());
    assertThat(SavedNames.load(archive, later.getLast())).endsWith("", "é\n70000", "é\n70001");
  }

  @Test
  void aPlaceThatCannotBeWrittenIsNamed() throws IOException {
    Path file = Files.createFile(place.resolve("file"));
    assertThatThrownBy(() -> BackupGeneration.join(new Location(file.toString(), null).open()))
        .hasMessageContaining("cannot use " + file);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "backups", "/", "/a/..", "s3://", "s3://bucket", "gs://bucket/a"})
  void aPlaceMustBeAFolderOrABucketWithKeys(String bad) {
    assertThatThrownBy(() -> new Location(bad, null)).isInstanceOf(Refusal.class);
  }

  @Test
  void secretsAreNeverPrinted() {
    var access = new S3Access("", "eu-west-1", "id", "hidden", "hidden");
    assertThat(new Location("s3://bucket", access).toString()).doesNotContain("hidden");
  }
}
