package reach.faults;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reach.faults.ExpiryModel.Pair;
import tools.jackson.databind.JsonNode;

/// One client that lives through simulated days while faults are played. It renews, removes and
/// replaces pairs, sends late batches, changes rules, and sets one node's clock wrong. After each
/// day it compares the cluster with an [ExpiryModel].
final class ExpiryWorkload {
  private static final List<String> PREFIXES =
      List.of("aging/", "aging/a/", "aging/a/1", "aging/b/");
  private static final List<String> SEGMENTS =
      List.of("aging/a/1", "aging/a/2", "aging/b/1", "aging/b/2", "aging/c", "lasting");
  private static final int HOUSEHOLDS = 3_000;
  private static final int ROWS = 600;
  private static final Pattern NO_LAG = Pattern.compile("(?m)^reach_expiry_lag_seconds 0\\.0$");
  private static final Pattern JUMPED = Pattern.compile("(?m)^reach_expiry_unconfirmed_days [1-9]");
  private static final Duration SWEEP_LIMIT = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(50);

  private record Count(Question question, long reach) {}

  private final LocalCluster cluster;
  private final Clocks clocks;
  private final List<String> urls;
  private final List<String> nodes;
  private final Random random;
  private final ExpiryModel model = new ExpiryModel(LocalDate.now(ZoneOffset.UTC).plusYears(1));
  private final List<String> faults = new ArrayList<>();
  private final List<Event.Committed> committed = new ArrayList<>();
  private List<Count> pins = List.of();
  private String wrongClock;
  private int days;
  private int lastStep;

  ExpiryWorkload(LocalCluster cluster, Clocks clocks, long seed) {
    this.cluster = cluster;
    this.clocks = clocks;
    urls = cluster.urls();
    nodes = cluster.names();
    random = new Random(seed);
    wrongClock = nodes.getFirst();
  }

  /// The same script, with days passing beside it.
  Workload.Script around(Workload.Script script) {
    return workload -> {
      var stopping = new AtomicBoolean();
      var living = new FutureTask<>(() -> liveUntil(stopping));
      Thread.startVirtualThread(living);
      try {
        script.play(workload);
      } finally {
        stopping.set(true);
      }
      workload.history().add(living.get());
      committed.forEach(workload.history()::add);
    };
  }

  private Event liveUntil(AtomicBoolean stopping) throws IOException, InterruptedException {
    try {
      passDays(0);
      setRule(PREFIXES.getFirst(), 5);
      while (!stopping.get() && faults.isEmpty()) {
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
          change();
        }
        passDays(1 + random.nextInt(3));
        audit();
      }
      return new Event.Aged(days, faults);
    } catch (Recorder.NoProgress e) {
      return new Event.Stuck(e.getMessage());
    }
  }

  private void change() throws IOException, InterruptedException {
    switch (random.nextInt(8)) {
      case 0, 1 -> changeRule();
      case 2 -> replace(oneOf(SEGMENTS));
      default -> sendBatch();
    }
  }

  private void changeRule() throws InterruptedException {
    setRule(oneOf(PREFIXES), random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(12));
  }

  private void setRule(String prefix, int lifetime) throws InterruptedException {
    send("/v1/expiry", Http.JSON.writeValueAsString(Map.of("prefix", prefix, "days", lifetime)));
    if (model.hasRule(prefix, lifetime)) {
      committed.add(HistoryAudit.asRepeatedRule(committed.removeLast()));
    }
    model.setRule(prefix, lifetime);
    awaitSweeps();
  }

  private void sendBatch() throws InterruptedException {
    LocalDate named = random.nextBoolean() ? someDay() : null;
    LocalDate day = named == null ? model.today() : named;
    var csv = new StringBuilder("segment,household,op\n");
    int expired = 0;
    for (int row = 0; row < ROWS; row++) {
      var pair = new Pair(oneOf(SEGMENTS), random.nextInt(HOUSEHOLDS));
      boolean removes = random.nextInt(6) == 0;
      csv.append(rowOf(pair)).append(removes ? ",remove\n" : ",add\n");
      if (removes) {
        model.remove(pair);
      } else if (model.isDue(pair, day)) {
        expired++;
      } else {
        model.add(pair, day);
      }
    }
    JsonNode answer = send("/v1/batches" + (named == null ? "" : "?day=" + named), csv.toString());
    expect("the expired rows of a batch of " + day, answer.required("expired").asLong(), expired);
  }

  /// A day may pass, and a rule change, while the load is open.
  private void replace(String segment) throws IOException, InterruptedException {
    String load = send("/v1/loads", "{\"mode\": \"replace\"}").required("load").asString();
    Map<Pair, LocalDate> kept = new HashMap<>();
    for (LocalDate day : List.of(someDay(), someDay())) {
      stage(segment, "load=" + load + "&day=" + day).stream()
          .filter(pair -> !model.isDue(pair, day))
          .forEach(pair -> kept.merge(pair, day, ExpiryModel::later));
    }
    List<Pair> undated = stage(segment, "load=" + load);
    if (random.nextBoolean()) {
      changeRule();
      passDays(1);
    }
    send("/v1/loads/" + load + "/commit", "{}");
    undated.forEach(pair -> kept.merge(pair, model.today(), ExpiryModel::later));
    model.replace(segment, kept);
  }

  private List<Pair> stage(String segment, String query) throws InterruptedException {
    List<Pair> pairs =
        random.ints(ROWS, 0, HOUSEHOLDS).mapToObj(h -> new Pair(segment, h)).toList();
    String rows = pairs.stream().map(pair -> rowOf(pair) + "\n").collect(Collectors.joining());
    send("/v1/batches?" + query, "segment,household\n" + rows);
    return pairs;
  }

  private static String rowOf(Pair pair) {
    return pair.segment() + ",aging-" + pair.household();
  }

  private LocalDate someDay() {
    return model.today().plusDays(1 - random.nextInt(9));
  }

  private void passDays(int count) throws IOException, InterruptedException {
    model.pass(count);
    days += count;
    lastStep = count;
    clocks.set(Clocks.ALL, model.today());
    clocks.mend(wrongClock);
    wrongClock = oneOf(nodes);
    clocks.set(wrongClock, model.today().plusDays(random.nextBoolean() ? 40 : -40));
    awaitSweeps();
  }

  /// Waits until a gateway with the right date shows no lag. It confirms the date if such a gateway
  /// asks after a step of three days. After a smaller one, asking would make it wait in vain.
  private void awaitSweeps() throws InterruptedException {
    long deadline = System.nanoTime() + SWEEP_LIMIT.toNanos();
    while (!showsNoLag(anyUrl())) {
      if (System.nanoTime() - deadline > 0) {
        throw new Recorder.NoProgress("expiry lagged for " + SWEEP_LIMIT);
      }
      Thread.sleep(POLL);
    }
  }

  private boolean showsNoLag(String url) throws InterruptedException {
    try {
      String metrics =
          url.equals(cluster.url(wrongClock)) ? "" : cluster.http().text(url + "/metrics");
      if (lastStep > 2 && JUMPED.matcher(metrics).find()) {
        send("/v1/expiry/date", "{\"date\": \"%s\"}".formatted(model.today()));
      }
      return NO_LAG.matcher(metrics).find();
    } catch (IOException _) {
      return false;
    }
  }

  /// Counts each segment, and all together, and asks the last audit's pinned counts again.
  private void audit() throws InterruptedException {
    List<List<String>> lists = new ArrayList<>(SEGMENTS.stream().map(List::of).toList());
    lists.add(SEGMENTS.stream().filter(each -> model.reach(List.of(each)) > 0).toList());
    lists.removeIf(List::isEmpty);
    List<Count> counts = new ArrayList<>(pins);
    lists.forEach(list -> counts.add(new Count(Question.exactCount(list), model.reach(list))));
    for (Count count : counts) {
      Reply reply =
          Recorder.insist(() -> cluster.http().ask(anyUrl(), count.question), each -> each);
      expect(
          count.question.toString(),
          reply.unknownSegments() ? 0 : reply.body().reach(),
          count.reach);
      if (reply.ok()) {
        pins = List.of(new Count(count.question.pinned(reply.body().snapshot()), count.reach));
      }
    }
  }

  private void expect(String what, long found, long expected) {
    if (found != expected) {
      faults.add("on %s, %s came to %d and not %d".formatted(model.today(), what, found, expected));
    }
  }

  /// Repeats a change under one key until it is answered.
  private JsonNode send(String path, String body) throws InterruptedException {
    var change = new Http.Keyed("POST", path, body, UUID.randomUUID().toString());
    Http.Raw raw =
        Recorder.insist(() -> cluster.http().change(anyUrl(), change, Http.PATIENCE), Http::parse);
    if (raw.status() != 200) {
      throw new Recorder.NoProgress(path + " gave " + raw);
    }
    JsonNode answer = Http.JSON.readTree(raw.body());
    HistoryAudit.entryFor(path, answer).ifPresent(committed::add);
    return answer;
  }

  /// Retries take no draw from the seed, so that it decides the same days in each run.
  private String anyUrl() {
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  private <T> T oneOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
