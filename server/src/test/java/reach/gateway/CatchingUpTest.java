package reach.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.solver.CatchUp.Batches;

class CatchingUpTest extends WithGateway {
  private static final int LARGE = 10_000;

  @Test
  void aGatewayThatIsBehindSendsLargeBatchesElsewhereAndTakesSmallOnes() {
    server.largeBatches = () -> Batches.REFUSE;
    assertThat(problem(server.upload(rows(LARGE)), 503)).contains("catching up");
    server.assertNothingSaved();

    json(server.upload(rows(3)), 200);
    assertThat(server.saved()).hasSize(3);
  }

  @Test
  void aHeldBatchIsSavedOnceItMayGoOn() {
    var looks = new AtomicInteger();
    server.largeBatches = () -> looks.incrementAndGet() <= 3 ? Batches.HOLD : Batches.TAKE;
    var looksAtSaving = new AtomicInteger();
    server.beforeAppend = () -> looksAtSaving.set(looks.get());

    json(server.upload(rows(LARGE)), 200);
    assertThat(looksAtSaving).hasValueGreaterThan(3);
    assertThat(server.saved()).hasSize(LARGE);
  }

  private static String rows(int count) {
    return IntStream.range(0, count)
        .mapToObj(row -> "autos,h-" + row + "\n")
        .collect(joining("", "segment,household\n", ""));
  }
}
