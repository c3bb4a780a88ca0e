package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.runtime.SystemDisk;

class DoubtedSegmentsTest {
  private static final long VERDICT = 10;
  private static final Change.Declare CARS_AND_ANOTHER = new Change.Declare(1, new int[] {5, 6});

  @TempDir Path dir;
  private ReplicaFolders folders;
  private DoubtedSegments doubts;
  private Path kept;

  @BeforeEach
  void replaceACopyThatMayHaveBeenRight() throws IOException {
    folders = new ReplicaFolders(new SystemDisk(), dir);
    doubts = new DoubtedSegments(new SystemDisk(), folders);
    Files.writeString(folders.stage().resolve("index"), "the loser");
    var _ = folders.install(3);
    doubts.add(3, new DoubtedSegments.Note(VERDICT, new TreeMap<>(Map.of(5, "cars", 7, "bikes"))));
    var _ = folders.stage();
    folders.delete(3, Optional.of(folders.install(3)));
    kept = dir.resolve("shards/kept-3-1");
  }

  @Test
  void theLosingCopyIsKeptAndHoldsPurgesBackUntilEverySegmentIsLoadedAgain() throws IOException {
    doubts.follow(11, List.of(CARS_AND_ANOTHER));
    assertThat(afterARestart()).containsExactly("cars", "bikes");

    doubts.follow(12, List.of(new Change.Commit(1)));
    assertThat(afterARestart()).containsExactly("bikes");
    assertThat(kept.resolve("index")).hasContent("the loser");
    assertThat(folders.countDurably(group -> group < 4)).isEqualTo(2);

    doubts.follow(13, List.of(new Change.Delete(new int[] {7})));
    assertThat(afterARestart()).isEmpty();
    assertThat(kept).doesNotExist();
    assertThat(folders.countDurably(group -> group < 4)).isOne();
  }

  @Test
  void aRevertAnAbandonedLoadAndAnEarlierDeletionEndNoDoubt() throws IOException {
    doubts.follow(VERDICT, List.of(new Change.Delete(new int[] {5, 7})));
    doubts.follow(11, List.of(CARS_AND_ANOTHER, new Change.Declare(2, new int[] {7})));
    var redate = new Change.Redate(20_000, RoaringBitmap.bitmapOf(5));
    doubts.follow(12, List.of(redate, new Change.Commit(1)));
    doubts.follow(13, List.of(new Change.Abandon(2)));

    assertThat(afterARestart()).containsExactly("cars", "bikes");
  }

  @Test
  void aDamagedNoteKeepsItsCopyUntilAnOperatorDeletesIt() throws IOException {
    Path note = Files.writeString(dir.resolve("shards/kept-3-1.json"), "{\"snap");
    assertThat(new DoubtedSegments(new SystemDisk(), folders).reread()).hasSize(1);
    assertThat(kept).exists();

    Files.delete(note);
    assertThat(doubts.reread()).isEmpty();
    assertThat(kept).doesNotExist();
  }

  private List<String> afterARestart() throws IOException {
    return new DoubtedSegments(new SystemDisk(), folders)
        .reread().values().stream().flatMap(note -> note.segments().values().stream()).toList();
  }
}
