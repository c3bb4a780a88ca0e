package reach.faults;

import static java.util.stream.Gatherers.windowFixed;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import reach.faults.Event.Call;
import reach.faults.Recorder.Client;

/// Probes each batch until the history shows the first snapshot that holds it, so that the checker
/// knows every snapshot's contents exactly, even when an acknowledgement was lost.
final class Auditor {
  private static final int MARKERS_PER_COUNT = 100;
  private static final int TAIL_SEGMENTS_PER_COUNT = 20;
  private static final long NOT_SEEN = Long.MAX_VALUE;

  /// Beside another program's batches, bisecting every gap would outlast the run.
  private static final long WIDE_GAP = 16;

  /// The batch is missing from snapshot `absent` and held by `present`.
  ///
  /// @param acknowledged whether `present` is from its acknowledgement, and so likely the first
  private record Search(int batch, long absent, long present, boolean acknowledged) {
    Search(int batch, long absent, long present) {
      this(batch, absent, present, false);
    }

    long nextProbe(long newest) {
      if (present == NOT_SEEN) {
        return newest;
      }
      long gap = present - absent;
      return acknowledged && gap > WIDE_GAP ? present - 1 : absent + (gap + 1) / 2;
    }
  }

  private final Dataset data;
  private final Queue<Search> open = new ConcurrentLinkedQueue<>();
  private final Queue<Search> missing = new ConcurrentLinkedQueue<>();
  private final Queue<Integer> held = new ConcurrentLinkedQueue<>();

  Auditor(Dataset data) {
    this.data = data;
  }

  /// @param before a snapshot that was known before the batch was first sent
  void sent(long before, Call last) {
    open.add(
        new Search(
            last.batch(),
            before,
            last.reply().ok() ? last.snapshot() : NOT_SEEN,
            last.reply().ok()));
  }

  /// Makes one probe, looking no further than snapshot `newest`. Returns false if none is due.
  boolean step(Client client, long newest) throws InterruptedException {
    Search search = open.poll();
    if (search == null) {
      return false;
    }
    if (search.present != NOT_SEEN && search.present - search.absent <= 1) {
      held.add(search.batch);
    } else if (search.present == NOT_SEEN && search.absent >= newest) {
      missing.add(search);
    } else {
      long at = search.nextProbe(newest);
      Reply reply = client.probe(search.batch, at).reply();
      if (reply.ok()) {
        open.add(new Search(search.batch, search.absent, at));
      } else if (reply.unknownSegments() || reply.status() == 410) {
        // A 410 only steers the search upwards. The checker never takes it for an absence.
        (search.present == NOT_SEEN ? missing : open)
            .add(new Search(search.batch, at, search.present));
      } else if (reply.unanswered()) {
        open.add(search);
      }
    }
    return true;
  }

  /// Looks again for the batches that were missing, since they may yet commit.
  void reopen() {
    for (Search search = missing.poll(); search != null; search = missing.poll()) {
      open.add(search);
    }
  }

  /// Exact counts that together cover every segment, and every batch that was found.
  List<Question> closingCounts(long snapshot) {
    List<String> segments = data.segments();
    return Stream.of(
            segments.stream().limit(Dataset.SEGMENTS).map(List::of),
            segments.stream().skip(Dataset.SEGMENTS).gather(windowFixed(TAIL_SEGMENTS_PER_COUNT)),
            held.stream().map(data::marker).gather(windowFixed(MARKERS_PER_COUNT)))
        .flatMap(lists -> lists)
        .map(list -> Question.exactCount(list).pinned(snapshot))
        .toList();
  }
}
