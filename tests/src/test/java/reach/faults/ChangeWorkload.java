package reach.faults;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/// Producers that change a dataset with idempotency keys, and planners that compare answers about
/// it. It runs beside a [Workload], whose own data only grows and has no keys.
final class ChangeWorkload implements AutoCloseable {
  private static final int PLANNERS = 4;
  static final Duration PAUSE = Duration.ofMillis(300);

  private final Dataset data;
  private final List<Change.Operation> types;
  private final History history;
  private final SplittableRandom seeds;
  private final Crew crew;
  private final ChangeSender sender;
  private final ChangeReader reader;

  ChangeWorkload(
      Http http, List<String> urls, History history, Dataset data, List<Change.Operation> types) {
    this.data = data;
    this.types = types;
    this.history = history;
    seeds = new SplittableRandom(data.seed());
    crew = new Crew(new Recorder(http, urls, history, data), seeds);
    sender = new ChangeSender(http, urls, history, crew);
    reader = new ChangeReader(http, urls, history, crew, data);
  }

  void loadBase() throws InterruptedException {
    ChangeProducer producer = producer(Change.EVERYONE);
    for (int batch = 0; batch < Dataset.BASE_BATCHES; batch++) {
      producer.load(batch);
    }
  }

  /// @param comparers more planners, who ask for [Questions#comparison]s
  /// @param open if not zero, one owner always has a load open, each for this long
  void start(int comparers, Duration open) {
    for (int owner = 0; owner < Change.OWNERS; owner++) {
      ChangeProducer producer = producer(owner);
      boolean slow = owner == 0 && open.isPositive();
      hire(1, slow ? _ -> producer.replaceSlowly(open) : _ -> producer.step());
    }
    hire(PLANNERS, reader::compare);
    hire(1, reader::search);
    hire(comparers, reader::askForComparison);
  }

  /// Waits until every change that was begun is acknowledged.
  @Override
  public void close() throws InterruptedException {
    crew.close();
  }

  void audit() throws InterruptedException {
    reader.audit(seeds.split());
  }

  private interface Action {
    void take(SplittableRandom random) throws InterruptedException;
  }

  private void hire(int count, Action action) {
    crew.hire(
        count,
        PAUSE,
        (_, random) -> {
          action.take(random);
          return true;
        });
  }

  private ChangeProducer producer(int owner) {
    return new ChangeProducer(owner, data, types, history, sender, reader, seeds.split());
  }
}
