package reach.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.faults.Recorder.NoProgress;
import tools.jackson.databind.JsonNode;

/// One client that changes its segments, refreshes their prefix, erases households and reverts,
/// while faults are played. Plain sets say what each of its snapshots must hold, and each snapshot
/// before one of those. It has its own segments, households and dice.
final class RevertWorkload {
  private static final int SMALL_SEGMENTS = 5;
  private static final int ROWS = 600;
  private static final int BUSY_HOUSEHOLDS = 3_000;
  private static final int REMEMBERED_CHANGES = 20;
  private static final int HASTY_MILLIS = 300;
  private static final Duration PAUSE = Duration.ofMillis(500);

  /// Longer than any fault with its repair.
  private static final Duration PERSISTENCE = Duration.ofMinutes(6);

  /// Each segment's households. The sets are never changed.
  private record State(long snapshot, Map<String, BitSet> segments) {
    BitSet of(String segment) {
      return (BitSet) segments.getOrDefault(segment, new BitSet()).clone();
    }

    /// How many of its pairs another lacks.
    long pairsBeyond(State other) {
      long pairs = 0;
      for (String segment : segments.keySet()) {
        BitSet own = of(segment);
        own.andNot(other.of(segment));
        pairs += own.cardinality();
      }
      return pairs;
    }
  }

  private final Http http;
  private final List<String> urls;
  private final History history;
  private final String prefix;
  private final Random random;
  private final List<String> small;

  /// In a run of the usual size, this one takes a revert several blocks.
  private final String large;

  private final List<State> states = new ArrayList<>(List.of(new State(0, Map.of())));
  private final BitSet erased = new BitSet();
  private final List<String> faults = new ArrayList<>();
  private int reverts;
  private int refreshes;

  private RevertWorkload(Http http, List<String> urls, History history, Dataset data) {
    this.http = http;
    this.urls = urls;
    this.history = history;
    prefix = "undone-" + data.prefix();
    random = new Random(data.seed());
    small = IntStream.range(0, SMALL_SEGMENTS).mapToObj(i -> prefix + "small/" + i).toList();
    large = prefix + "large";
  }

  /// The same script, with this workload beside it.
  static Workload.Script around(
      Workload.Script script, Http http, List<String> urls, Dataset data, boolean guards) {
    return workload -> {
      var own = new RevertWorkload(http, urls, workload.history(), data);
      own.loadLarge(Math.min(data.households() / 2, 1_000_000));
      var recorder = new Recorder(http, urls, workload.history(), data);
      try (var crew = new Crew(recorder, new SplittableRandom(data.seed()))) {
        crew.hire(1, PAUSE, (_, _) -> own.step() && (!guards || own.tryTheGuard()));
        script.play(workload);
      } finally {
        workload.history().add(new Event.Undone(own.reverts, own.refreshes, own.faults));
      }
    };
  }

  private void loadLarge(int size) throws InterruptedException {
    var households = new BitSet();
    households.set(0, size);
    record(
        send("/v1/batches", "segment,household\n" + rows(large, households, "")),
        Map.of(large, households));
    // The cluster may be older than a pin lasts.
    states.removeFirst();
  }

  private boolean step() throws InterruptedException {
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> revert();
      case 3, 4 -> refresh();
      case 5 -> erase();
      default -> sendBatch();
    }
    return faults.isEmpty();
  }

  /// The guard against shrinking must refuse a few rows for the large segment, and take a
  /// replacement that loses nobody.
  private boolean tryTheGuard() throws InterruptedException {
    String load = send("/v1/loads", "{\"mode\":\"replace\"}").required("load").asString();
    String segment = random.nextBoolean() ? large : anySmall();
    BitSet households = someHouseholds();
    if (!segment.equals(large)) {
      households.or(states.getLast().of(segment));
    }
    send("/v1/batches?load=" + load, "segment,household\n" + rows(segment, households, ""));
    String commit = "/v1/loads/" + load + "/commit";
    if (segment.equals(large)) {
      send("POST", commit, "{}", 409);
      record(send("DELETE", "/v1/loads/" + load, "", 200), states.getLast().segments);
    } else {
      Map<String, BitSet> next = new HashMap<>(states.getLast().segments);
      next.put(segment, households);
      record(send(commit, "{}"), next);
    }
    return faults.isEmpty();
  }

  private void revert() throws InterruptedException {
    State before = states.getLast();
    State then = states.get(random.nextInt(states.size()));
    String chosen = List.of(prefix, prefix + "small/", anySmall()).get(random.nextInt(3));
    Map<String, BitSet> next = new HashMap<>(before.segments);
    for (String segment : all().filter(id -> id.startsWith(chosen)).toList()) {
      next.put(segment, then.of(segment));
    }
    JsonNode answer =
        send(
            "/v1/reverts?known_only=false",
            Http.JSON.writeValueAsString(
                Map.of("snapshot", then.snapshot, "prefixes", List.of(chosen))));
    State after = record(answer, next);
    if (!answer.required("added").isNull()) {
      expect("added in " + answer, answer.required("added").asLong(), after.pairsBeyond(before));
      expect(
          "removed in " + answer, answer.required("removed").asLong(), before.pairsBeyond(after));
    }
    reverts++;
  }

  private void refresh() throws InterruptedException {
    State before = states.getLast();
    String opening =
        Http.JSON.writeValueAsString(Map.of("mode", "replace", "prefix", prefix + "small/"));
    String load = send("/v1/loads", opening).required("load").asString();
    Map<String, BitSet> next = new HashMap<>(Map.of(large, before.of(large)));
    for (String segment : Stream.of(anySmall(), anySmall(), anySmall()).distinct().toList()) {
      next.put(segment, someHouseholds());
      send(
          "/v1/batches?load=" + load, "segment,household\n" + rows(segment, next.get(segment), ""));
    }
    JsonNode answer = send("/v1/loads/" + load + "/commit?allow_shrink=true", "{}");
    record(answer, next);
    expect(
        "pairs_before in " + answer,
        answer.required("pairs_before").asLong(),
        small.stream().mapToLong(id -> before.of(id).cardinality()).sum());
    expect(
        "segments_emptied in " + answer,
        answer.required("segments_emptied").asLong(),
        small.stream().filter(id -> !before.of(id).isEmpty() && !next.containsKey(id)).count());
    refreshes++;
  }

  private void erase() throws InterruptedException {
    int household = random.nextInt(BUSY_HOUSEHOLDS);
    erased.set(household);
    String body = Http.JSON.writeValueAsString(Map.of("households", List.of(prefix + household)));
    record(send("/v1/erasures", body), states.getLast().segments);
  }

  private void sendBatch() throws InterruptedException {
    String segment = random.nextInt(3) == 0 ? large : anySmall();
    BitSet added = someHouseholds();
    BitSet removed = someHouseholds();
    BitSet households = states.getLast().of(segment);
    households.or(added);
    households.andNot(removed);
    Map<String, BitSet> next = new HashMap<>(states.getLast().segments);
    next.put(segment, households);
    record(
        send(
            "/v1/batches",
            "segment,household,op\n"
                + rows(segment, added, ",add")
                + rows(segment, removed, ",remove")),
        next);
  }

  /// Notes what a change should have left. None of it may show before its snapshot, and no late
  /// copy of an earlier change may show at all.
  private State record(JsonNode answer, Map<String, BitSet> segments) throws InterruptedException {
    var after = new State(answer.required("snapshot").asLong(), new HashMap<>(segments));
    for (String segment : segments.keySet()) {
      BitSet kept = after.of(segment);
      kept.andNot(erased);
      after.segments.put(segment, kept);
    }
    if (states.getLast().snapshot > 0) {
      audit(states.getLast(), after.snapshot - 1);
    }
    audit(after, after.snapshot);
    states.add(after);
    if (states.size() > REMEMBERED_CHANGES) {
      states.removeFirst();
    }
    return after;
  }

  /// Counts each segment, and the small ones together.
  private void audit(State state, long snapshot) throws InterruptedException {
    List<List<String>> lists = new ArrayList<>(all().map(List::of).toList());
    lists.add(small.stream().filter(segment -> !state.of(segment).isEmpty()).toList());
    lists.removeIf(List::isEmpty);
    for (List<String> list : lists) {
      var union = new BitSet();
      list.forEach(segment -> union.or(state.of(segment)));
      Question count = Question.exactCount(list).pinned(snapshot);
      Reply reply = persist(() -> http.ask(anyUrl(), count), each -> each);
      expect(
          count + ", answered " + reply.status() + ",",
          reply.unknownSegments() ? 0 : reply.ok() ? reply.body().reach() : -1,
          union.cardinality());
    }
  }

  private void expect(String what, long found, long expected) {
    if (found != expected) {
      faults.add("%s came to %d and not %d".formatted(what, found, expected));
    }
  }

  private JsonNode send(String path, String body) throws InterruptedException {
    return send("POST", path, body, 200);
  }

  /// Repeats a change under one key until it is answered. It often hangs up on the first attempt,
  /// which leaves the work half done at one gateway for another to finish.
  private JsonNode send(String method, String path, String body, int status)
      throws InterruptedException {
    var change = new Http.Keyed(method, path, body, UUID.randomUUID().toString());
    if (random.nextInt(3) == 0) {
      http.change(anyUrl(), change, Duration.ofMillis(1 + random.nextInt(HASTY_MILLIS)));
    }
    Http.Raw raw = persist(() -> http.change(anyUrl(), change, Http.PATIENCE), Http::parse);
    if (raw.status() != status) {
      throw new NoProgress(path + " gave " + raw);
    }
    JsonNode answer = Http.JSON.readTree(raw.body());
    if (status == 200) {
      HistoryAudit.entryFor(path, answer).ifPresent(history::add);
    }
    return answer;
  }

  private static <T> T persist(Recorder.Attempt<T> attempt, Function<T, Reply> reply)
      throws InterruptedException {
    for (long start = System.nanoTime(); System.nanoTime() - start < PERSISTENCE.toNanos(); ) {
      T outcome = attempt.make();
      if (!reply.apply(outcome).unanswered()) {
        return outcome;
      }
      Thread.sleep(PAUSE);
    }
    throw new NoProgress("the client that reverts had no answer for " + PERSISTENCE);
  }

  private String rows(String segment, BitSet households, String op) {
    return households.stream()
        .mapToObj(each -> segment + "," + prefix + each + op + "\n")
        .collect(Collectors.joining());
  }

  private BitSet someHouseholds() {
    var households = new BitSet();
    random.ints(ROWS, 0, BUSY_HOUSEHOLDS).forEach(households::set);
    return households;
  }

  private Stream<String> all() {
    return Stream.concat(small.stream(), Stream.of(large));
  }

  private String anySmall() {
    return small.get(random.nextInt(small.size()));
  }

  /// Retries take no draw from the seed, so that it decides the same changes in each run.
  private String anyUrl() {
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }
}
