package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.DigestSettings;
import reach.base.Json;
import tools.jackson.databind.node.ObjectNode;

class LaterErasuresTest {
  @TempDir Path temp;
  private Path place;
  private Archive archive;
  private ListName first;

  @BeforeEach
  void open() {
    place = temp.resolve("place");
    archive = new Location(place.toString(), null).open();
    first = backUp(1);
  }

  private ListName backUp(long snapshot, String... pages) {
    BackupGeneration generation = BackupGeneration.join(archive);
    var writer = new ChunkWriter(archive, generation, List.of());
    Chunk store = new SavedStore("a/0", List.of()).save(writer);
    List<Chunk> erased = Stream.of(pages).map(page -> writer.save(page.getBytes(UTF_8))).toList();
    var group = new Backup.Group("n0", store, 0, 0, erased);
    return archive.finish(
        TestBackups.list("a", snapshot, List.of(), List.of(group)), generation, 0, false);
  }

  private List<String> pagesOf(LaterErasures later) {
    List<String> pages = new ArrayList<>();
    later.forEach(
        part ->
            part.groups().stream()
                .flatMap(group -> group.erased().stream())
                .forEach(page -> pages.add(new String(archive.load(page), UTF_8))),
        _ -> {},
        () -> {});
    return pages;
  }

  @Test
  void erasuresThatARolledBackClusterForgotAreTakenAndEachPageOnce() {
    backUp(7, "shared", "forgotten");
    backUp(21, "shared", "newest");
    assertThat(pagesOf(new LaterErasures(archive, first, false)))
        .containsExactly("shared", "newest", "forgotten");
  }

  @Test
  void aListThatCarriesNothingGetsTheErasuresOfTheSeriesThatItsClusterAbandoned() {
    ListName abandoned = backUp(7, "forgotten");
    var json = (ObjectNode) Json.MAPPER.readTree(Json.write(archive.read(first)));
    Backup older = Json.read(Json.write(json.put("format", 3)), Backup.class);
    ListName next = archive.finish(older, BackupGeneration.join(archive), abandoned.series(), true);
    assertThat(pagesOf(new LaterErasures(archive, next, false))).containsExactly("forgotten");
  }

  @Test
  void aBackupCarriesTheErasuresOfItsOwnPastAndNoStrangers() {
    backUp(7, "forgotten");
    assertThat(carry(new ForgottenErasures(archive, "a", 0, _ -> false, false))).isEmpty();
    assertThat(carry(new ForgottenErasures(archive, "a", 1, _ -> false, false))).hasSize(1);
    assertThat(carry(new ForgottenErasures(archive, "b", 0, "a"::equals, false))).hasSize(1);
    assertThat(carry(new ForgottenErasures(archive, "b", 0, _ -> false, false))).isEmpty();
  }

  @Test
  void aListThatFailsToComeIsNotTakenForOneWithNothingToCarry() {
    backUp(7, "forgotten");
    Archive failing =
        TestBackups.open(
            place,
            (operation, _) -> {
              if (operation.equals("get")) {
                throw new IOException("slow down");
              }
            });
    assertThatThrownBy(() -> carry(new ForgottenErasures(failing, "a", 1, _ -> false, false)))
        .hasMessageContaining("slow down");
  }

  @Test
  void aPageThatFailsToComeIsNotTakenForLost() {
    String page =
        archive.read(backUp(7, "forgotten")).groups().getFirst().erased().getFirst().path();
    Archive failing =
        TestBackups.open(
            place,
            (_, path) -> {
              if (path.equals(page)) {
                throw new IOException("slow down");
              }
            });
    for (boolean skipLost : List.of(true, false)) {
      assertThatThrownBy(() -> carry(new ForgottenErasures(failing, "a", 1, _ -> false, skipLost)))
          .hasMessageContaining("slow down")
          .hasMessageNotContaining("--new-place");
    }
  }

  @Test
  void aLostPageIsLeftBehindOnlyIfTheOperatorSaysSo() {
    archive.delete(
        archive.read(backUp(7, "forgotten")).groups().getFirst().erased().getFirst().path());
    assertThatThrownBy(() -> carry(new ForgottenErasures(archive, "a", 1, _ -> false, false)))
        .hasMessageContaining("--new-place");
    assertThat(carry(new ForgottenErasures(archive, "a", 1, _ -> false, true))).isEmpty();
  }

  @Test
  void erasuresFromAnotherCaseOfDigestsAreMarked() {
    ListName same = backUp(7, "erased");
    var later = new LaterErasures(archive, first, false);
    later.check(() -> {});
    assertThat(later.digests().refolded()).isNull();

    var json = (ObjectNode) Json.MAPPER.readTree(Json.write(archive.read(same)));
    json.withObject("digests").put("other_lengths", "as_written");
    archive.finish(
        Json.read(Json.write(json), Backup.class), BackupGeneration.join(archive), 0, false);
    later.check(() -> {});
    assertThat(later.digests().refolded()).isTrue();
    assertThat(
            carried(new ForgottenErasures(archive, "a", 1, _ -> false, false)).digests().refolded())
        .isTrue();
  }

  private List<Chunk> carry(ForgottenErasures forgotten) {
    return carried(forgotten).pages();
  }

  private ForgottenErasures.Carried carried(ForgottenErasures forgotten) {
    var writer = new ChunkWriter(archive, BackupGeneration.join(archive), List.of());
    return forgotten.carry(List.of(), DigestSettings.NEW, writer);
  }

  @Test
  void erasuresOfABackupThatFinishesDuringTheRestoreAreTaken() {
    var later = new LaterErasures(archive, first, false);
    later.check(() -> {});
    backUp(2, "erased");
    assertThat(pagesOf(later)).containsExactly("erased");
    assertThat(later.mayExist()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaceThatGoesAwayIsNotTakenForOneWithoutErasures(boolean skipUnreadable)
      throws IOException {
    backUp(2, "erased");
    var later = new LaterErasures(archive, first, skipUnreadable);
    Path away = Files.move(place, temp.resolve("away"));
    assertThatThrownBy(() -> pagesOf(later)).hasMessageContainingAll("snapshot 2", "is mounted");
    assertThatThrownBy(() -> new LaterErasures(archive, first, skipUnreadable))
        .hasMessageContaining(first.path() + " is missing");
    assertThat(later.mayExist()).isTrue();
    Files.move(away, place);
    assertThat(pagesOf(later)).containsExactly("erased");
  }

  @Test
  void erasuresThatCouldBeReadAtTheStartAreNeverSkipped() throws IOException {
    backUp(2, "erased");
    var later = new LaterErasures(archive, first, true);
    later.check(() -> {});
    Files.move(place.resolve(Archive.CHUNKS), temp.resolve("away"));
    assertThatThrownBy(() -> pagesOf(later)).hasMessageContaining("run the restore again");
    assertThat(pagesOf(new LaterErasures(archive, first, true))).isEmpty();
  }
}
