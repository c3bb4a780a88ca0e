package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sketch;

class MergingTest {
  private static final int GROUPS = 14;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aGatewayGetsTheSameSketchWhetherOrNotHubsMergedItsParts(long seed) {
    var random = new Random(seed);
    int lists = random.nextInt(300);
    List<Marked> parts = Stream.generate(() -> sketch(random, lists)).limit(2 * GROUPS).toList();

    List<Marked> columns = throughTwoHubs(Merging.COLUMNS, parts);
    assertThat(Marked.mergeColumns(columns)).isDeepEqualTo(Marked.mergeColumns(parts));
    assertThat(Marked.marksOf(columns)).isEqualTo(Marked.marksOf(parts));

    Marked rows = Marked.mergeRows(throughTwoHubs(Merging.ROWS, parts));
    assertThat(rows).usingRecursiveComparison().isEqualTo(Marked.mergeRows(parts));
  }

  @Test
  void oneOversizedSketchLeavesOnlyTheWeightOfAll() {
    Marked whole = sketch(new Random(1), 20);
    List<Reply> replies = List.of(reply(0, new Sketch.Oversized(900), 1), reply(1, whole, 2));

    Reply merged = Merging.COLUMNS.merge(replies).getLast();

    assertThat(merged.sketches()).containsExactly(new Sketch.Oversized(900 + whole.weight()));
    assertThat(merged.tallies().getFirst().total()).isEqualTo(3);
  }

  @Test
  void receiptsStillSayWhoAnsweredWhat() {
    Marked part = sketch(new Random(1), 20);
    List<Reply> merged = Merging.ROWS.merge(List.of(reply(0, part, 1), reply(1, part, 2)));

    assertThat(merged).extracting(Reply::store).containsExactly("test/0", "test/1");
    assertThat(merged).extracting(Reply::digest).containsExactly(100L, 101L);
    assertThat(merged).extracting(Reply::scannedPairs).containsExactly(0L, 1L);
    assertThat(merged).extracting(Merging.ROWS::madeAReceiptOf).containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 30, -(1 << 30)})
  void countsWhoseSumWouldNotFitStayApart(int count) {
    Marked part = sketch(new Random(1), 20);
    List<Reply> replies = IntStream.range(0, 3).mapToObj(g -> reply(g, part, count)).toList();

    assertThat(Merging.ROWS.merge(replies)).isEqualTo(replies);
  }

  @Test
  void repliesThatAreReadByTheirGroupAreNeverMerged() {
    Question census = new Question.Census(Audience.EVERYONE, Arc.ALL);
    Question details = new Question.DetailsOf(new int[0], GROUPS);
    Question words = new Question.NamesWith(List.of("word"), GROUPS, false);

    assertThat(Merging.of(List.of(census, details))).isEqualTo(Merging.ROWS);
    assertThat(Stream.<List<Question>>of(List.of(), List.of(details), List.of(census, words)))
        .extracting(Merging::of)
        .containsOnly(Merging.NONE);
  }

  @Test
  void oneSketchIsMergedWhereverItStandsAmongTheCounts() {
    Audience all = Audience.EVERYONE;
    Question census = new Question.Census(all, Arc.ALL);
    Question columns = new Question.ColumnsOf(all, new int[] {1}, Arc.ALL, 100);
    Question rows = new Question.RowsOf(all, Arc.ALL, Guide.EVERY_ROW, new Segments.All(), 9, 100);

    assertThat(Merging.of(List.of(columns, census))).isEqualTo(Merging.COLUMNS);
    assertThat(Merging.of(List.of(census, columns, census))).isEqualTo(Merging.COLUMNS);
    assertThat(Merging.of(List.of(census, rows))).isEqualTo(Merging.ROWS);
    assertThat(Merging.of(List.of(census, rows, columns))).isEqualTo(Merging.NONE);
  }

  private static List<Marked> throughTwoHubs(Merging merging, List<Marked> parts) {
    List<Reply> all =
        IntStream.range(0, parts.size()).mapToObj(g -> reply(g, parts.get(g), 1)).toList();
    return Stream.of(all.subList(0, GROUPS), all.subList(GROUPS, all.size()))
        .flatMap(section -> merging.merge(section).stream())
        .map(reply -> Reply.read(reply.toBytes()))
        .filter(reply -> !merging.madeAReceiptOf(reply))
        .map(reply -> (Marked) reply.sketches().getFirst())
        .toList();
  }

  /// Some have no household, and some lists do not ascend.
  private static Marked sketch(Random random, int lists) {
    int households = random.nextInt(4) == 0 ? 0 : random.nextInt(200);
    boolean ascends = random.nextInt(20) > 0;
    int[][] entries = new int[lists][];
    for (int list = 0; list < lists; list++) {
      double share = Math.pow(random.nextDouble(), 4);
      entries[list] =
          IntStream.range(0, households)
              .filter(_ -> random.nextDouble() < share)
              .map(place -> ascends ? place : households - 1 - place)
              .toArray();
    }
    return new Marked(Lists.of(entries), random.ints(households, 0, Marked.SLICES).toArray());
  }

  private static Reply reply(int group, Sketch sketch, int count) {
    var tally = new Tally.Builder();
    tally.add(7, count);
    return new Reply(
        "test/" + group, 1, 100 + group, group, List.of(sketch), List.of(tally.build()));
  }
}
