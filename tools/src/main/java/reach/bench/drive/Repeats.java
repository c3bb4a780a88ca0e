package reach.bench.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.bench.workload.Question;
import reach.client.ReachClient;

/// Checks determinism: it asks a uniform sample of a run's questions again, each pinned to the
/// snapshot of its first answer. By then later changes have come, with new names and removals. Each
/// goes to two gateways, so at least one of them did not give the first answer.
public final class Repeats {
  private static final int GATEWAYS_EACH = 2;
  private static final int AT_ONCE = 8;

  /// @param compared leaves out those whose snapshot could no longer be pinned
  public record Result(int compared, Duration longestWait) {}

  private record First(Question question, PlanAnswer answer) {}

  private final Recorder recorder;
  private final int size;
  private final List<First> sample = new ArrayList<>();
  private final Random random = new Random(1);
  private final AtomicInteger compared = new AtomicInteger();
  private final AtomicLong longestMicros = new AtomicLong();
  private int offered;

  /// @param size how many questions to ask again
  Repeats(Recorder recorder, int size) {
    this.size = size;
    this.recorder = recorder;
  }

  synchronized void offer(Question question, PlanAnswer answer) {
    int place = random.nextInt(++offered);
    if (sample.size() < size) {
      sample.add(new First(question, answer));
    } else if (place < size) {
      sample.set(place, new First(question, answer));
    }
  }

  /// Call it once the planners have ended.
  Result run(Gateways gateways) {
    List<ReachClient> clients = gateways.connectToEach();
    try {
      return repeatAll(clients);
    } finally {
      clients.forEach(ReachClient::close);
    }
  }

  private Result repeatAll(List<ReachClient> clients) {
    var turns = new AtomicInteger();
    var waiting = new ConcurrentLinkedQueue<>(sample);
    new Crew(
            "repeater",
            AT_ONCE,
            _ -> {
              for (First first = waiting.poll(); first != null; first = waiting.poll()) {
                int turn = turns.getAndIncrement();
                for (int i = 0; i < Math.min(GATEWAYS_EACH, clients.size()); i++) {
                  repeat(first, clients.get((turn + i) % clients.size()));
                }
              }
            })
        .join();
    return new Result(compared.get(), Duration.ofNanos(1_000 * longestMicros.get()));
  }

  private void repeat(First first, ReachClient client) {
    long snapshot = first.answer.snapshot();
    String where = "%s, pinned to %d, ".formatted(first.question.label(), snapshot);
    PlanRequest request = pinned(first.question.request(), snapshot);
    long start = recorder.micros();
    try {
      PlanAnswer again = Patience.persist(() -> client.plan(request)).orElse(null);
      if (again == null) {
        recorder.broke(where + "was never answered");
        return;
      }
      compared.incrementAndGet();
      longestMicros.accumulateAndGet(recorder.micros() - start, Math::max);
      if (!promised(again).equals(promised(first.answer))) {
        recorder.broke(where + "got another answer than at first");
      }
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.SNAPSHOT_EXPIRED) {
        recorder.broke(where + "was refused: " + refusal.detail());
      }
    }
  }

  /// All but the effort, which caches change.
  private static List<@Nullable Object> promised(PlanAnswer plan) {
    return Arrays.asList(
        plan.snapshot(),
        plan.segments(),
        plan.reach(),
        plan.reachLow(),
        plan.reachHigh(),
        plan.costLow(),
        plan.costHigh(),
        plan.unpriced(),
        plan.exact(),
        plan.qualityFloor(),
        plan.proved(),
        plan.unmatched());
  }

  private static PlanRequest pinned(PlanRequest plan, long snapshot) {
    return new PlanRequest(
        plan.k(),
        plan.candidates(),
        plan.exclude(),
        plan.include(),
        plan.target(),
        plan.exact(),
        plan.compare(),
        plan.prove(),
        plan.pricing(),
        new When(snapshot, null, plan.when().timeoutMs()));
  }
}
