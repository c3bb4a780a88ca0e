package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.admission.HeapShares;
import reach.api.Headers;
import reach.manifest.Bulletin;
import reach.manifest.client.ManifestClient;

class HeldBatchesTest extends WithGateway {
  private static final String LARGE = rows(300_000, "cars,h%d\n");

  @Test
  void aLargeBatchWaitsForTheReplicasAndSaysSoWhileSmallOnesPass() throws InterruptedException {
    HttpResponse<String> first = server.upload(LARGE);
    assertThat(first.headers().firstValue(Headers.HELD)).isEmpty();

    var second = sendUntilHeldOrAnswered(LARGE, 0);
    assertThat(server.upload("segment,household\ncars,ana\n").statusCode()).isEqualTo(200);
    assertThat(second).isNotDone();

    hearApplied(TestGateway.json(first, 200).get("snapshot").asLong());
    assertThat(second.join().statusCode()).isEqualTo(200);
    assertThat(second.join().headers().firstValueAsLong(Headers.HELD)).isPresent();
  }

  @Test
  void liveBatchesPassWhenHeldOnesHaveTakenAllTheMemoryThatTheyMay() throws InterruptedException {
    TestGateway.json(server.upload(LARGE), 200);
    String bulk = rows(60_000, "cars,h%d\n");
    List<CompletableFuture<HttpResponse<String>>> held = new ArrayList<>();
    do {
      assertThat(held).hasSizeLessThan(40);
      held.add(sendUntilHeldOrAnswered(bulk, held.size()));
    } while (!held.getLast().isDone());
    TestGateway.problem(held.removeLast().join(), 429);

    hearApplied(0);
    TestGateway.json(server.upload(rows(50_000, "cars,household-%040d\n")), 200);
    assertThat(held).isNotEmpty().noneMatch(CompletableFuture::isDone);

    hearApplied(Long.MAX_VALUE);
    held.forEach(batch -> TestGateway.json(batch.join(), 200));
    await().until(() -> HeapShares.REQUESTS.heldBytes() == 0);
  }

  private static String rows(int count, String format) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining("", "segment,household\n", ""));
  }

  private CompletableFuture<HttpResponse<String>> sendUntilHeldOrAnswered(
      String csv, int heldBefore) throws InterruptedException {
    hearApplied(0);
    var answer =
        CompletableFuture.supplyAsync(() -> server.upload(csv), Thread::startVirtualThread);
    while (!answer.isDone() && !holds(heldBefore + 1)) {
      hearApplied(0);
      Thread.sleep(10);
    }
    return answer;
  }

  private boolean holds(int batches) {
    return server.get("/metrics").body().contains("reach_ingest_held_batches " + batches + ".0");
  }

  private void hearApplied(long snapshot) {
    ManifestClient manifest = server.backend.manifest();
    var applied = new Bulletin.Applied(snapshot, snapshot, 0);
    manifest.hear(
        new Bulletin(
            "n0", manifest.progress(), 0, List.of(), false, null, null, false, null, 0, applied));
  }
}
