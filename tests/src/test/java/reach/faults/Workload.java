package reach.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;
import reach.faults.Recorder.Client;
import reach.faults.Recorder.NoProgress;

/// Producers, planners, probes and watchers that run while something else injects faults.
final class Workload {
  private static final int PRODUCERS = 3;
  private static final int AUDITORS = 3;
  private static final int FLOOD_PLANNERS = 1_600;
  private static final int FLOOD_PRODUCERS = 600;
  private static final int FLOOD_LOADERS = 30;
  private static final int BULK_BATCHES = 240;
  private static final int CLOSING_QUESTIONS = 60;
  private static final Duration FLOOD = Duration.ofSeconds(5);
  private static final Duration BATCH_PAUSE = Duration.ofMillis(300);
  private static final Duration WATCH_PAUSE = Duration.ofMillis(250);
  private static final Duration SIDE_PAUSE = Duration.ofSeconds(1);
  private static final Duration AUDIT_LIMIT = Duration.ofMinutes(10);

  /// Snapshots can be pinned for an hour.
  private static final long PIN_MICROS = Duration.ofMinutes(50).toNanos() / 1_000;

  /// What happens while the load runs. It returns with every fault healed.
  interface Script {
    void play(Workload workload) throws Exception;
  }

  private final List<String> urls;
  private final History history;
  private final Questions questions;
  private final int planners;
  private final Duration thinking;
  private final Recorder recorder;
  private final Auditor auditor;
  private final Tokens tokens;
  private final SplittableRandom seeds;
  private final AtomicInteger batches = new AtomicInteger();
  private final AtomicInteger bulkBatches = new AtomicInteger(Dataset.FIRST_BULK);
  private final List<Integer> delivered = new CopyOnWriteArrayList<>();
  private final List<Call> answered = new ArrayList<>();

  /// @param thinking how long a planner rests between questions
  Workload(
      Http http,
      List<String> urls,
      History history,
      Questions questions,
      int planners,
      Duration thinking) {
    this.urls = urls;
    this.history = history;
    this.questions = questions;
    this.planners = planners;
    this.thinking = thinking;
    recorder = new Recorder(http, urls, history, questions.data());
    auditor = new Auditor(questions.data());
    tokens = new Tokens(http, urls, history, questions.data());
    seeds = new SplittableRandom(questions.data().seed());
  }

  History history() {
    return history;
  }

  /// Loads the base data, plays the script under load, demands progress, and audits.
  void run(Script script) throws Exception {
    try {
      loadBase();
      try (Crew crew = new Crew(recorder, seeds)) {
        crew.hire(PRODUCERS, BATCH_PAUSE, this::produce);
        crew.hire(planners, thinking, this::plan);
        crew.hire(1, WATCH_PAUSE, this::probe);
        crew.hire(1, WATCH_PAUSE, (_, _) -> watch(crew));
        crew.hire(AUDITORS, Duration.ZERO, (client, _) -> audit(client));
        crew.hire(1, Duration.ofSeconds(2), (_, random) -> reopenSometimes(random));
        crew.hire(1, SIDE_PAUSE, (_, random) -> tokens.rotate(random));
        for (String url : urls) {
          crew.hire(1, WATCH_PAUSE, (_, random) -> tokens.use(url, random));
          crew.hire(1, SIDE_PAUSE, (_, random) -> askInHaste(url, random));
          crew.hire(1, SIDE_PAUSE, (_, random) -> search(url, random));
        }
        script.play(this);
      }
      finish();
    } catch (NoProgress e) {
      history.add(new Event.Stuck(e.getMessage()));
    }
  }

  /// Runs ten times the usual clients for a while.
  void overload(Duration duration) throws InterruptedException {
    try (Crew crew = new Crew(recorder, seeds)) {
      crew.hire(9 * PRODUCERS, BATCH_PAUSE, this::produce);
      crew.hire(9 * planners, thinking, this::plan);
      Thread.sleep(duration);
    }
  }

  /// Runs more clients than the gateways' lanes hold, with no rest. Some resend large batches.
  void flood() throws InterruptedException {
    try (Crew crew = new Crew(recorder, seeds)) {
      crew.hire(FLOOD_PLANNERS * urls.size(), Duration.ZERO, this::plan);
      crew.hire(FLOOD_PRODUCERS * urls.size(), FLOOD, this::produce);
      crew.hire(FLOOD_LOADERS * urls.size(), Duration.ZERO, this::resendBase);
      Thread.sleep(FLOOD);
    }
  }

  /// Sends the skewed batches, and asks questions that must take in their household.
  void skew() throws InterruptedException {
    Dataset data = questions.data();
    Client client = recorder.new Client(seeds.split());
    for (int batch = Dataset.FIRST_SKEWED; batch < Integer.MAX_VALUE; batch++) {
      deliver(client, batch);
    }
    List<String> lone = List.of(data.extra(Dataset.FIRST_SKEWED, 0));
    var onlyIt = new Question.Target(lone, List.of(), List.of());
    var everything = new Question.Selection(List.of(data.prefix()), List.of());
    Recorder.insist(() -> client.ask(Kind.ASK, Question.plan(300, everything, null, null, onlyIt)));
    Recorder.insist(() -> client.ask(Kind.ASK, Question.count(lone, null)));
  }

  /// Sends more snapshots and new pairs than a gateway takes in at one step, all through one other.
  void bulkLoad(String url) throws InterruptedException {
    for (int i = 0; i < BULK_BATCHES; i++) {
      int batch = bulkBatches.getAndIncrement();
      deliver(() -> recorder.send(url, batch));
    }
  }

  /// Returns once a batch has been acknowledged and a question answered.
  void demandProgress() throws InterruptedException {
    Client client = recorder.new Client(seeds.split());
    deliver(client, batches.getAndIncrement());
    Recorder.insist(() -> client.ask(Kind.ASK, questions.draw(seeds)));
  }

  /// Returns as soon as one gateway has acknowledged a new batch of 100,000 pairs.
  void demandBulkBatch(String url) throws InterruptedException {
    int batch = bulkBatches.getAndIncrement();
    deliver(() -> recorder.send(url, batch));
  }

  /// As [#demandProgress()] at one gateway, and within a time.
  void demandProgress(String url, Duration limit) throws InterruptedException {
    long start = System.nanoTime();
    int batch = batches.getAndIncrement();
    deliver(() -> recorder.send(url, batch));
    Question question = questions.draw(seeds);
    Recorder.insist(() -> recorder.ask(url, question));
    Duration took = Duration.ofNanos(System.nanoTime() - start);
    if (took.compareTo(limit) > 0) {
      history.add(new Event.Stuck("a batch and a question at %s took %s".formatted(url, took)));
    }
  }

  private void loadBase() throws InterruptedException {
    Client client = recorder.new Client(seeds.split());
    Recorder.insist(() -> recorder.watch(urls.getFirst()));
    while (batches.get() < Dataset.BASE_BATCHES) {
      deliver(client, batches.getAndIncrement());
    }
  }

  private void deliver(Client client, int batch) throws InterruptedException {
    deliver(() -> client.send(batch));
  }

  private void deliver(Recorder.Attempt<Call> sending) throws InterruptedException {
    long before = recorder.newest();
    Call call = Recorder.insist(sending);
    if (!call.reply().ok()) {
      throw new NoProgress("a batch was rejected: " + call);
    }
    auditor.sent(before, call);
  }

  private boolean produce(Client client, SplittableRandom random) throws InterruptedException {
    if (random.nextInt(20) == 0 && !delivered.isEmpty()) {
      // A late retry, which must change nothing.
      client.send(delivered.get(random.nextInt(delivered.size())));
      return true;
    }
    int batch = batches.getAndIncrement();
    long before = recorder.newest();
    Call call = random.nextInt(10) == 0 ? client.sendAndHangUp(batch) : client.send(batch);
    if (!call.reply().ok() && random.nextBoolean()) {
      call = client.send(batch);
    }
    if (call.reply().ok() && batch % 20 == 0) {
      delivered.add(batch);
    }
    auditor.sent(before, call);
    return true;
  }

  private boolean resendBase(Client client, SplittableRandom random) throws InterruptedException {
    client.send(random.nextInt(Dataset.BASE_BATCHES));
    return true;
  }

  private boolean plan(Client client, SplittableRandom random) throws InterruptedException {
    Question question = questions.draw(random);
    int choice = random.nextInt(10);
    synchronized (answered) {
      if (choice < 2 && !answered.isEmpty()) {
        int span = choice == 0 ? answered.size() : Math.min(answered.size(), 2 * planners);
        Call earlier = answered.get(answered.size() - 1 - random.nextInt(span));
        if (history.now() - earlier.start() < PIN_MICROS) {
          question = earlier.question().pinned(earlier.snapshot());
          question = random.nextInt(4) == 0 ? question.exactly(!question.exact()) : question;
        }
      } else if (choice == 2) {
        question = question.atLeast(recorder.newest());
      }
    }
    Call call = client.ask(Kind.ASK, question);
    if (call.reply().ok() && question.snapshot() == null) {
      synchronized (answered) {
        answered.add(call);
      }
    }
    return true;
  }

  private boolean askInHaste(String url, SplittableRandom random) throws InterruptedException {
    recorder.askInHaste(url, questions.draw(random));
    return true;
  }

  private boolean search(String url, SplittableRandom random) throws InterruptedException {
    recorder.search(url, questions.search(random));
    return true;
  }

  /// Looks at a batch in flight, which must be whole or absent, or at an old one.
  private boolean probe(Client client, SplittableRandom random) throws InterruptedException {
    int sent = batches.get();
    client.probe(sent - 1 - random.nextInt(random.nextBoolean() ? PRODUCERS : sent), null);
    return true;
  }

  /// Never waits for a reply, so a paused gateway wakes to requests made after newer commits.
  private boolean watch(Crew crew) {
    urls.forEach(url -> crew.start(() -> recorder.watch(url)));
    return true;
  }

  private boolean audit(Client client) throws InterruptedException {
    if (!auditor.step(client, recorder.newest())) {
      Thread.sleep(WATCH_PAUSE);
    }
    return true;
  }

  private boolean reopenSometimes(SplittableRandom random) {
    if (random.nextInt(150) == 0) {
      auditor.reopen();
    }
    return true;
  }

  private void finish() throws InterruptedException {
    for (String url : urls) {
      Recorder.insist(() -> recorder.watch(url));
      demandProgress();
    }
    askEveryGateway();
    long last = recorder.newest();
    auditor.reopen();
    drain((each, _) -> auditor.step(each, last));
    Queue<Question> counts = new ConcurrentLinkedQueue<>(auditor.closingCounts(last));
    drain(
        (each, _) -> {
          Question count = counts.poll();
          if (count != null) {
            Recorder.insist(() -> each.ask(Kind.AUDIT, count));
          }
          return count != null;
        });
    history.add(new Event.End(last));
  }

  /// Nothing is pinned, so each gateway answers from whatever state its own past has left it.
  private void askEveryGateway() throws InterruptedException {
    for (int i = 0; i < CLOSING_QUESTIONS; i++) {
      Question question = questions.draw(seeds);
      for (String url : urls) {
        Recorder.insist(() -> recorder.ask(url, question));
      }
    }
  }

  private void drain(Crew.Step step) throws InterruptedException {
    long deadline = System.nanoTime() + AUDIT_LIMIT.toNanos();
    try (Crew crew = new Crew(recorder, seeds)) {
      crew.hire(
          AUDITORS,
          Duration.ZERO,
          (client, random) -> {
            if (System.nanoTime() - deadline > 0) {
              throw new NoProgress("the audit did not finish in " + AUDIT_LIMIT);
            }
            return step.take(client, random);
          });
      crew.await();
    }
  }
}
