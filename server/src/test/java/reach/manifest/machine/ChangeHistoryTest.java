package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.HistoryPage;
import reach.base.Refusal;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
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
    history.stamp(10 * MINUTE);
    history.add(ann, batch("a/", 5), 1);
    history.add(Sender.FOUNDING, batch("c/", 1), 1);
    history.add(ann, DELETION, 2);
    restart();
    history.stamp(11 * MINUTE - 1);
    history.add(ann, batch("b/", 7), 3);
    history.stamp(11 * MINUTE);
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
    history.stamp(1);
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
    history.stamp(MINUTE);
    history.stamp(2 * MINUTE);

    assertThat(all().getFirst().time()).isEqualTo(Instant.ofEpochMilli(MINUTE));
  }

  @Test
  void aTimeNeverNamesALaterSnapshotAndAmongVeryManyOneThatIsNear() {
    int snapshots = 10 * SnapshotTimes.MOST;
    long pause = 1_000_000;
    for (int snapshot = 1; snapshot <= snapshots; snapshot++) {
      history.stamp(10L * snapshot + (snapshot > 777 ? pause : 0));
      history.noteNewest(snapshot, 0);
    }
    restart();

    assertThat(history.times().pinnableAt(pause / 2, 0)).isEqualTo(777);
    for (long snapshot = 1_000; snapshot <= snapshots; snapshot += 997) {
      assertThat(history.times().pinnableAt(10 * snapshot + pause, 0))
          .isBetween(snapshot - 50, snapshot);
    }
    assertThatThrownBy(() -> history.times().pinnableAt(9, 0)).isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> history.times().pinnableAt(pause / 2, 778))
        .isInstanceOf(Refusal.class);
  }

  private static ChangeSummary batch(String prefix, long rows) {
    return new ChangeSummary(ChangeSummary.BATCHES, List.of(prefix), null, rows, null);
  }

  private void restart() {
    var out = new WireWriter();
    history.capture().accept(out);
    history = ChangeHistory.read(new WireReader(out.toBytes()));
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
