package reach.load.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFileTest {
  @TempDir Path folder;
  private final List<String> skipped = new ArrayList<>();
  private Set<String> neverSegments = Set.of();

  @Test
  void aStrayQuoteHidesNoRows() {
    assertThatThrownBy(() -> read("segment\tname\na\t\"Game of\nb\tx\nc\tTVs over 55\"\n"))
        .hasMessageContaining("swallow the rows");
  }

  @Test
  void aQuotedCellMayGoOnInALineThatIsUnlikeTheRows() throws IOException {
    assertThat(read("segment,note\ncars,\"Ended.\nAsk Ann, or Bob\"\npets,x\n"))
        .containsExactly("cars", "pets");
    assertThat(
            read("segment,cpm,note\na/1,1.25,\"Car buyers.\nSources: web, app, store\"\na/2,2,x\n"))
        .containsExactly("a/1", "a/2");
    for (String stray :
        List.of(
            "segment,note\na/1,\"Game\na/Pet Owners,55\"\n",
            "segment,note\nCars,\"Game\nPet Owners,55\"\nNew Parents,x\n",
            "note,segment\n\"Game,a/1\nTV 55\",a/2\n")) {
      assertThatThrownBy(() -> read(stray)).hasMessageContaining("swallow the rows");
    }
  }

  @Test
  void aSpaceAfterEachCommaTellsANoteFromRowsThatHaveNone() throws IOException {
    assertThat(read("segment,note\ncars,\"Sold in\nOhio, Texas\"\npets,x\n"))
        .containsExactly("cars", "pets");
    assertThat(read("segment,note\na/1,\"Ages\n18-24, 25-34\"\na/2,x\n"))
        .containsExactly("a/1", "a/2");
    assertThatThrownBy(() -> read("segment,note\ncars,\"Game\ntvs, 55\"\npets, x\n"))
        .hasMessageContaining("swallow the rows");
  }

  @Test
  void aQuotedCellMayGoOnInALineThatIsJustLikeARow() throws IOException {
    neverSegments = Set.of("web");
    assertThat(read("segment,note\ncars,\"Sources\nweb,app\"\npets,x\n"))
        .containsExactly("cars", "pets");
  }

  @Test
  void butNotInOneThatMayNameASegment() {
    neverSegments = Set.of("web", " pets");
    assertThatThrownBy(() -> read("segment,note\ncars,\"Sources\nweb,app\n pets,55\"\n"))
        .hasMessageContaining("swallow the rows");
  }

  @Test
  void idsWithAPartNamedSegmentAreNoHeader() throws IOException {
    assertThat(read("Acme;Segment;Old\nAcme;Segment;Two\n"))
        .containsExactly("Acme;Segment;Old", "Acme;Segment;Two");
  }

  @Test
  void aPaddedLineAboveTheHeaderIsLookedUpWithoutItsPadding() throws IOException {
    assertThat(read("Pet Owners \nsegment,name\nm3,x\n")).containsExactly("m3");
    assertThat(skipped).contains("Pet Owners");
  }

  private List<String> read(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("list"), text);
    return SegmentFile.read(file, false, false, skipped::addAll, id -> !neverSegments.contains(id))
        .stream()
        .map(SegmentFile.Line::written)
        .toList();
  }
}
