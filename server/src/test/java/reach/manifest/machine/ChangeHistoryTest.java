package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.api.HistoryPage;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.manifest.machine.ChangeHistory.Origin;
import reach.manifest.machine.ChangeHistory.Sender;
import reach.wire.WireReader;
import reach.wire.WireWriter;

class ChangeHistoryTest {
  private static final long MINUTE = 60_000;
  private static final ChangeSummary DELETION = new ChangeSummary("delete", null);

  private ChangeHistory history = new ChangeHistory();

  @Test
  void aTokensBatchesAreSummedByTheMinuteAcrossOtherChangesAndCheckpoints() {
    var ann = new Sender("ann", 1);
    history.stamp(10 * MINUTE, true);
    history.add(ann, batch("a/", 5), 1);
    history.add(Sender.FOUNDING, batch("c/", 1), 1);
    history.add(ann, DELETION, 2);
    restart();
    history.stamp(11 * MINUTE - 1, true);
    history.add(ann, batch("b/", 7), 3);
    history.stamp(11 * MINUTE, true);
    history.add(ann, batch("a/", 2), 4);
    history.add(new Sender("ann", 2), batch("a/", 9), 5);

    assertThat(all())
        .extracting("snapshot", "pairs", "batches", "prefixes")
        .containsExactly(
            tuple(5L, 9L, 1L, List.of("a/")),
            tuple(4L, 2L, 1L, List.of("a/")),
            tuple(3L, 12L, 2L, List.of("a/", "b/")),
            tuple(2L, null, null, null),
            tuple(1L, 1L, 1L, List.of("c/")));
  }

  @Test
  void theNewestAreKeptAndPagesMissNone() {
    history.stamp(1, true);
    int changes = ChangeHistory.MOST_ENTRIES + 500;
    for (int snapshot = 1; snapshot <= changes; snapshot++) {
      history.add(Sender.FOUNDING, DELETION, snapshot);
    }
    restart();

    List<HistoryPage.Entry> all = all();
    assertThat(all).hasSize(100_000);
    for (int at = 0; at < all.size(); at++) {
      assertThat(all.get(at).snapshot()).isEqualTo(changes - at);
    }
  }

  @Test
  void theChangeThatBeginsTheHistoryGetsTheFirstTime() {
    history.add(Sender.FOUNDING, DELETION, 1);
    history.stamp(MINUTE, true);
    history.stamp(2 * MINUTE, true);

    assertThat(all().getFirst().time()).isEqualTo(Instant.ofEpochMilli(MINUTE));
  }

  @Test
  void eachCommandHasItsOwnEntryWithTheSnapshotBeforeItsFirstBatch() {
    var feed = new Sender("feed", 1);
    history.stamp(MINUTE, true);
    history.add(feed, batch("a/", 1), 5, new Origin(0, 77L));
    history.add(feed, batch("a/", 10), 6, new Origin(5, 88L));
    restart();
    history.add(feed, batch("a/", 10), 7, new Origin(6, 88L));
    history.add(feed, batch("a/", 100), 8, new Origin(7, null));
    history.add(feed, batch("a/", 100), 9, new Origin(8, null));
    history.stamp(2 * MINUTE, true);
    history.add(feed, batch("a/", 10), 10, new Origin(9, 88L));

    assertThat(all())
        .extracting("before", "snapshot", "pairs")
        .containsExactly(
            tuple(9L, 10L, 10L), tuple(7L, 9L, 200L), tuple(5L, 7L, 20L), tuple(0L, 5L, 1L));
  }

  @Test
  void aTokenWhoseEveryBatchHasANewClientDoesNotFloodIt() {
    history.stamp(MINUTE, true);
    for (long client = 1; client <= 100; client++) {
      history.add(Sender.FOUNDING, batch("a/", 1), client, new Origin(client - 1, client));
    }
    assertThat(all()).hasSize(ChangeHistory.MOST_COMMANDS_IN_A_MINUTE + 1);
    assertThat(all().stream().mapToLong(HistoryPage.Entry::pairs).sum()).isEqualTo(100);
  }

  @Test
  void pagesListEachClientOnceThoughTheirFirstBatchesShareABlock() {
    history.stamp(MINUTE, true);
    for (long client = 1; client <= 6; client++) {
      history.add(Sender.FOUNDING, batch("a/", client), 1, new Origin(0, client));
    }
    List<Long> rows = new ArrayList<>();
    List<Long> cursor = List.of(Long.MAX_VALUE);
    for (int pages = 0; pages < 10 && !cursor.isEmpty(); pages++) {
      List<Long> owed = cursor.subList(1, cursor.size());
      HistoryPage page =
          history.page(
              new Command.ReadHistory(null, Long.MIN_VALUE, "", cursor.getFirst(), 2, owed));
      page.entries().forEach(entry -> rows.add(entry.pairs()));
      cursor =
          page.next() == null
              ? List.of()
              : Stream.of(page.next().split("-")).map(Long::valueOf).toList();
    }
    assertThat(rows).containsExactly(6L, 5L, 4L, 3L, 2L, 1L);
  }

  private static ChangeSummary batch(String prefix, long rows) {
    return new ChangeSummary(ChangeSummary.BATCHES, List.of(prefix), null, rows, null);
  }

  private void restart() {
    var out = new WireWriter();
    history.capture().andThen(history.captureRest()).accept(out);
    var in = new WireReader(out.toBytes());
    history = ChangeHistory.read(in);
    history.readRest(in);
  }

  private List<HistoryPage.Entry> all() {
    var all = new ArrayList<HistoryPage.Entry>();
    for (String next = Long.toString(Long.MAX_VALUE); next != null; ) {
      HistoryPage page =
          history.page(new Command.ReadHistory(null, 0, "", Long.parseLong(next), 999));
      all.addAll(page.entries());
      next = page.next();
    }
    return all;
  }
}
