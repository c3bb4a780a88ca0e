package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.sketch.Household;
import reach.sketch.Households;

class ErasureLogTest {
  @TempDir Path temp;
  private Path place;
  private Archive archive;
  private ErasureLog log;
  private ListName first;

  @BeforeEach
  void open() {
    place = temp.resolve("place");
    archive = new Location(place.toString(), null).open();
    log = new ErasureLog(archive);
    first = backUp(1);
  }

  private static List<Household> households(String... ids) {
    return Stream.of(ids).map(Household::of).toList();
  }

  private ListName backUp(long snapshot, String... erased) {
    BackupGeneration generation = BackupGeneration.join(archive);
    var writer = new ChunkWriter(archive, generation, List.of());
    Chunk store = new SavedStore("a/0", List.of()).save(writer);
    List<Chunk> pages = SavedErasures.save(Households.of(households(erased)), writer);
    var group = new Backup.Group("n0", store, 0, 0, pages);
    Backup backup = TestBackups.list("a", snapshot, List.of(), List.of(group));
    log.cover(backup, () -> {});
    return archive.finish(backup, generation, 0, false);
  }

  private void erase(String... ids) {
    erase(DigestSettings.NEW, ids);
  }

  private void erase(DigestSettings digests, String... ids) {
    ListName newest = archive.newest().orElse(first);
    log.add(households(ids), new ErasureLog.Source("a", newest.snapshot() + 1, digests), newest);
  }

  private static List<Household> logged(LaterErasures later) {
    List<Household> all = new ArrayList<>();
    later.forEach(_ -> {}, all::addAll, () -> {});
    return all;
  }

  private LaterErasures later(boolean skipUnreadable) {
    return new LaterErasures(archive, first, skipUnreadable);
  }

  private List<Path> copies() {
    String name = log.names().getFirst();
    return List.of(place.resolve("erasures/" + name), place.resolve("spare-erasures/" + name));
  }

  @Test
  void aRestoreTakesEveryEntryAlsoOneThatComesMeanwhile() {
    erase("a", "b");
    LaterErasures later = later(false);
    assertThat(later.check(() -> {})).hasSize(1);
    assertThat(later.mayExist()).isTrue();
    erase("c");
    assertThat(logged(later)).containsExactlyInAnyOrderElementsOf(households("a", "b", "c"));
    assertThat(later.digests().refolded()).isNull();
    assertThat(later.warnings()).isEmpty();
  }

  @Test
  void anEntryOfTheFirstFormatIsRead() {
    byte[] entry =
        """
        {"format":1,"digests":{"lengths":[],"other_lengths":"lower"},"page":"AAAAAAAAAAEAAAAC"}"""
            .getBytes(UTF_8);
    archive.put("erasures/" + Chunk.sha256Of(entry), entry);
    assertThat(logged(later(false))).containsExactly(new Household(1, 2));
  }

  @Test
  void oneCopyIsEnoughAndDamageToAnyByteOfTheLastIsRefused() throws IOException {
    erase("a");
    List<Path> copies = copies();
    byte[] sound = Files.readAllBytes(copies.getFirst());
    Files.write(copies.getFirst(), new byte[0]);
    assertThat(logged(later(false))).isEqualTo(households("a"));
    Files.delete(copies.getFirst());
    assertThat(logged(later(false))).isEqualTo(households("a"));

    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(copies.getLast(), damaged);
      assertThatThrownBy(() -> logged(later(false)))
          .hasMessageContainingAll("fails its checksum", "--skip-unreadable-erasures");
    }
    LaterErasures skipping = later(true);
    assertThat(logged(skipping)).isEmpty();
    assertThat(skipping.warnings()).singleElement().asString().contains("fails its checksum");
    assertThat(new Pruning(archive).run(1).unreadableErasures()).hasSize(1);
    assertThat(copies.getLast()).exists();
  }

  @Test
  void erasuresThatCameWithABackupOutliveItsListAndAPrune() {
    erase("a");
    backUp(2, "a", "b");
    ListName broken = backUp(3, "a", "b", "c");
    assertThat(log.names()).as("nothing is written twice").hasSize(3);

    archive.delete(broken.path());
    new Pruning(archive).run(7);
    assertThat(logged(later(false))).containsExactlyInAnyOrderElementsOf(households("a", "b", "c"));
  }

  @Test
  void aBackupWritesNoErasureThatTheOldestHas() {
    backUp(2, "a");
    new Pruning(archive).run(1);
    backUp(3, "a");
    assertThat(log.names()).isEmpty();
    assertThat(ErasureReceipt.allIn(archive)).isEmpty();
  }

  @Test
  void theLossOfBothCopiesIsNoticedUntilABackupHasMendedIt() throws IOException {
    erase("a");
    erase("b");
    for (Path copy : copies()) {
      Files.delete(copy);
    }
    assertThatThrownBy(() -> logged(later(false)))
        .hasMessageContainingAll("both copies", "--skip-unreadable-erasures");
    LaterErasures skipping = later(true);
    assertThat(logged(skipping)).hasSize(1);
    assertThat(skipping.warnings()).singleElement().asString().contains("both copies");
    assertThat(new Pruning(archive).run(7).unreadableErasures()).hasSize(1);

    backUp(2, "a", "b");
    assertThat(logged(later(false))).containsExactlyInAnyOrderElementsOf(households("a", "b"));
    assertThat(new Pruning(archive).run(1).unreadableErasures()).isEmpty();
    assertThat(ErasureReceipt.allIn(archive)).isEmpty();
  }

  @Test
  void aBackupAlsoMendsDamageToBothCopies() throws IOException {
    erase("a");
    for (Path copy : copies()) {
      Files.writeString(copy, "damage");
    }
    assertThatThrownBy(() -> logged(later(false))).hasMessageContaining("checksum");

    backUp(2, "a", "b");
    assertThat(logged(later(false))).containsExactlyInAnyOrderElementsOf(households("a", "b"));
  }

  @Test
  void nothingIsWrittenUnderAnAbsentMount() throws IOException {
    Files.move(place, temp.resolve("away"));
    assertThatThrownBy(() -> erase("a")).hasMessageContaining("cannot use");
    assertThat(place).doesNotExist();
    Files.createDirectory(place);
    assertThatThrownBy(() -> erase("a")).hasMessageContaining("cannot use");
    assertThat(place).isEmptyDirectory();
  }

  @Test
  void aWriteStaysInThePlaceThoughItsMountGoesMeanwhile() throws IOException {
    erase("a");
    Path away = temp.resolve("away");
    try (var held = Files.newDirectoryStream(place)) {
      assumeTrue(held instanceof SecureDirectoryStream<Path>);
      Files.move(place, away);
      Files.createDirectory(place);
      new OpenFolder(place, (SecureDirectoryStream<Path>) held)
          .putBeside(first.path(), "erasures/x", new byte[] {1});
    }
    assertThat(away.resolve("erasures/x")).hasBinaryContent(new byte[] {1});
    assertThat(place).isEmptyDirectory();
  }

  @Test
  void aHalfWrittenFileIsNamedAndPruned() {
    archive.put("erasures/half.tmp", new byte[3]);
    LaterErasures later = later(false);
    assertThat(logged(later)).isEmpty();
    assertThat(later.warnings()).singleElement().asString().contains("erasures/half.tmp");
    new Pruning(archive).run(1);
    assertThat(log.strays()).isEmpty();
  }

  @Test
  void aPlaceThatGoesAwayIsNotTakenForOneWithoutEntries() throws IOException {
    erase("a");
    LaterErasures later = later(true);
    Files.move(place, temp.resolve("away"));
    assertThatThrownBy(() -> logged(later)).hasMessageContaining("is mounted");
  }

  @Test
  void aPruneDeletesOnlyEntriesThatItsOldestAndNewestBackupsList() {
    erase("a");
    erase("b", "c");
    backUp(2, "a", "b");
    new Pruning(archive).run(2);
    assertThat(log.names()).hasSize(2);

    // As after a roll-back, a higher snapshot need not have an erasure.
    ListName newest = backUp(3, "a", "b");
    LaterErasures restore = new LaterErasures(archive, newest, false);
    restore.check(() -> {});
    new Pruning(archive).run(2);
    assertThat(logged(restore)).isEqualTo(households("b", "c"));
  }

  @Test
  void anEntryFromAnotherCaseOfDigestsMarksTheRestoreAndOutlivesAPrune() {
    erase(DigestSettings.NEW.with(64, DigestCase.UPPER), "a");
    ListName newest = backUp(2, "a");
    new Pruning(archive).run(1);
    var later = new LaterErasures(archive, newest, false);
    later.check(() -> {});
    assertThat(later.digests().refolded()).isTrue();
  }
}
