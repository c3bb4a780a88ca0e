package reach.faults;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reach.faults.Recorder.NoProgress;
import tools.jackson.databind.JsonNode;

/// A producer who gives some segments one edition of names and prices after another, and readers
/// who search them. It has its own segments and its own dice, so it alters no other workload's
/// requests.
final class DetailWorkload {
  private static final int SEGMENTS = 200;
  private static final Duration PAUSE = Duration.ofMillis(500);

  /// Short, so that a paused gateway holds copies which arrive after later editions.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /// Longer than any fault with its repair.
  private static final Duration PERSISTENCE = Duration.ofMinutes(6);

  private final Http http;
  private final List<String> urls;
  private final History history;
  private final String prefix;
  private final List<Long> snapshots = new CopyOnWriteArrayList<>();

  private DetailWorkload(Http http, List<String> urls, History history, Dataset data) {
    this.http = http;
    this.urls = urls;
    this.history = history;
    prefix = "described-" + data.prefix();
  }

  /// The same script, with this workload beside it.
  static Workload.Script around(
      Workload.Script script, Http http, List<String> urls, Dataset data) {
    return workload -> {
      var details = new DetailWorkload(http, urls, workload.history(), data);
      var seeds = new SplittableRandom(~data.seed());
      details.deliver("/v1/batches", "segment,household", details.prefix + "home", seeds);
      details.publish(seeds);
      try (var crew = new Crew(new Recorder(http, urls, workload.history(), data), seeds)) {
        crew.hire(1, PAUSE, (_, random) -> details.publish(random));
        crew.hire(2, PAUSE, (_, random) -> details.read(random));
        script.play(workload);
      }
    };
  }

  private static String nameOf(int edition) {
    return "Edition_" + edition + "_";
  }

  private static String priceOf(int edition) {
    return BigDecimal.valueOf(edition, 3).stripTrailingZeros().toPlainString();
  }

  private boolean publish(SplittableRandom random) throws InterruptedException {
    int edition = snapshots.size();
    long snapshot =
        deliver(
            "/v1/details", "segment,name,cpm", nameOf(edition) + "," + priceOf(edition), random);
    history.add(new Event.Described(edition, snapshot, history.now()));
    return snapshots.add(snapshot);
  }

  /// Sends a row for each segment, until some gateway acknowledges them.
  private long deliver(String path, String header, String cells, SplittableRandom random)
      throws InterruptedException {
    String csv =
        IntStream.range(0, SEGMENTS)
            .mapToObj(i -> "\n" + prefix + i + "," + cells)
            .collect(Collectors.joining("", header, ""));
    var request = new Http.Keyed("POST", path, csv, prefix + cells);
    for (long start = System.nanoTime(); System.nanoTime() - start < PERSISTENCE.toNanos(); ) {
      Reply reply = Http.parse(http.change(anyUrl(random), request, PATIENCE));
      if (reply.ok()) {
        return reply.body().snapshot();
      } else if (!reply.unanswered()) {
        throw new NoProgress("details were rejected: " + reply);
      }
      Thread.sleep(PAUSE);
    }
    throw new NoProgress("no answer to details for " + PERSISTENCE);
  }

  /// Searches the newest snapshot or an earlier one, for every name or for one edition's.
  private boolean read(SplittableRandom random) throws InterruptedException {
    int newest = snapshots.size() - 1;
    int edition = Math.max(0, newest - random.nextInt(20));
    Long pinned = random.nextBoolean() ? snapshots.get(edition) : null;
    String word =
        random.nextBoolean()
            ? "Edition"
            : nameOf((pinned == null ? newest : edition) + random.nextInt(2));
    String query =
        "/v1/segments?limit=1000&prefix="
            + prefix
            + "&words="
            + word
            + (pinned == null ? "" : "&snapshot=" + pinned);
    long start = history.now();
    Http.Raw raw = http.read(anyUrl(random) + query);
    if (raw.status() == 200) {
      JsonNode answer = Http.JSON.readTree(raw.body());
      Map<String, Long> found =
          answer
              .required("segments")
              .valueStream()
              .collect(
                  Collectors.groupingBy(
                      each -> each.path("name").asString("") + "," + each.path("cpm").asString(""),
                      Collectors.counting()));
      history.add(
          new Event.DetailsRead(start, pinned, word, answer.required("snapshot").asLong(), found));
    } else if (raw.status() != 410 && !Http.parse(raw).unanswered()) {
      throw new NoProgress("a search was rejected: " + raw);
    }
    return true;
  }

  private String anyUrl(SplittableRandom random) {
    return urls.get(random.nextInt(urls.size()));
  }

  /// Each answer must have exactly the edition of its snapshot, in every segment or, if the word is
  /// another edition's, in none.
  static void check(List<Event> events, Verdict verdict) {
    List<Event.Described> editions = Checker.only(Event.Described.class, events);
    List<Event.DetailsRead> reads = Checker.only(Event.DetailsRead.class, events);
    var bySnapshot = new TreeMap<Long, Integer>(Map.of(0L, -1));
    var byTime = new TreeMap<Long, Long>(Map.of(-1L, 0L));
    for (Event.Described each : editions) {
      bySnapshot.put(each.snapshot(), each.edition());
      byTime.put(each.end(), each.snapshot());
    }
    for (Event.DetailsRead read : reads) {
      int edition = bySnapshot.floorEntry(read.snapshot()).getValue();
      Map<String, Long> expected =
          nameOf(edition).contains(read.word())
              ? Map.of(nameOf(edition) + "," + priceOf(edition), (long) SEGMENTS)
              : Map.of();
      if (!read.found().equals(expected)) {
        verdict.broke(Promise.DURABILITY, "not the details of edition " + edition + ": " + read);
      }
      if (read.pinned() == null
          ? read.snapshot() < byTime.lowerEntry(read.start()).getValue()
          : read.snapshot() != read.pinned()) {
        verdict.broke(Promise.SNAPSHOTS, "details of the wrong snapshot: " + read);
      }
    }
    if (!editions.isEmpty()) {
      verdict.note("details: %d editions, %d searches".formatted(editions.size(), reads.size()));
    }
  }
}
