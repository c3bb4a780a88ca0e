package reach.bench.drive;

import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import reach.bench.history.Batch;
import reach.client.ReachClient;
import reach.client.ReachClient.Receipt;
import reach.generate.CsvBuffer;
import reach.generate.LiveFeed;

/// Sends live batches on a fixed schedule, which a slow cluster does not slow down. Each wait is
/// counted from when its batch was due.
final class Producers {
  private static final int SENDERS = 64;
  private static final long TICK_MICROS = 100_000;

  private static final Duration ATTEMPT = Duration.ofSeconds(30);

  /// How early a batch is made. If every sender held one, each collection of this process would
  /// copy hundreds of megabytes, and its pause would count as the cluster's.
  private static final int TURNS_AHEAD = 6;

  private final ReachClient client;
  private final LiveFeed feed;
  private final Recorder recorder;
  private final LongUnaryOperator numbering;
  private final double microsApart;
  private final long startMicros;
  private final AtomicLong turns = new AtomicLong();
  private final Deque<CsvBuffer> buffers = new ConcurrentLinkedDeque<>();
  private final Crew crew;
  private volatile boolean stopped;

  /// Starts sending, unless the rate is zero.
  ///
  /// @param numbering gives the batch number for each turn
  Producers(
      ReachClient client,
      LiveFeed feed,
      long pairsPerSecond,
      LongUnaryOperator numbering,
      Recorder recorder) {
    this.client = client;
    this.feed = feed;
    this.recorder = recorder;
    this.numbering = numbering;
    microsApart = 1e6 * feed.rows() / pairsPerSecond;
    startMicros = recorder.micros();
    crew = new Crew("producer", pairsPerSecond == 0 ? 0 : SENDERS, _ -> work());
  }

  private void work() {
    long leadMicros = Math.max(TICK_MICROS, (long) (TURNS_AHEAD * microsApart));
    while (!stopped) {
      long turn = turns.getAndIncrement();
      int number = Math.toIntExact(numbering.applyAsLong(turn));
      long due = startMicros + (long) (turn * microsApart);
      sleepUntil(due - leadMicros);
      byte[] body = make(number);
      sleepUntil(due);
      if (!stopped) {
        send(number, body, due);
      }
    }
  }

  private byte[] make(int number) {
    CsvBuffer spare = buffers.poll();
    CsvBuffer csv = spare == null ? new CsvBuffer(feed.data()) : spare;
    if (feed.removes()) {
      csv.resetWithOps();
    } else {
      csv.reset(true);
    }
    feed.changes(number, csv);
    byte[] body = csv.toBytes();
    buffers.push(csv);
    return body;
  }

  private void sleepUntil(long micros) {
    while (!stopped && recorder.micros() < micros) {
      recorder.sleepUntil(Math.min(micros, recorder.micros() + TICK_MICROS));
    }
  }

  private void send(int number, byte[] body, long due) {
    long seen = recorder.seen();
    String key = UUID.randomUUID().toString();
    Optional<Receipt> receipt = Patience.persist(() -> client.ingest(body, ATTEMPT, Set.of(), key));
    long snapshot = receipt.map(Receipt::snapshot).orElse(Batch.NEVER);
    recorder.add(new Batch(number, seen, snapshot, due, recorder.micros() - due));
    recorder.batchesRefused(client.refusalsSeen());
    if (receipt.isPresent()) {
      recorder.saw(snapshot);
      if (receipt.get().pairs() != feed.rows()) {
        recorder.broke("batch %d of %d rows got %s".formatted(number, feed.rows(), receipt.get()));
      }
    }
  }

  /// Sends no more, and waits for the batches in flight.
  void stop() {
    stopped = true;
    crew.join();
  }
}
