package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.Headers;
import reach.manifest.Bulletin;
import reach.manifest.ManifestClient;

class HeldBatchesTest extends WithGateway {
  @Test
  void aLargeBatchWaitsForTheReplicasAndSaysSoWhileSmallOnesPass() throws InterruptedException {
    String large =
        IntStream.range(0, 300_000)
            .mapToObj("cars,h%d\n"::formatted)
            .collect(Collectors.joining("", "segment,household\n", ""));
    HttpResponse<String> first = server.upload(large);
    assertThat(first.headers().firstValue(Headers.HELD)).isEmpty();

    hearApplied(0);
    var second = CompletableFuture.supplyAsync(() -> server.upload(large));
    while (!second.isDone() && !isHeld()) {
      hearApplied(0);
      Thread.sleep(10);
    }
    assertThat(server.upload("segment,household\ncars,ana\n").statusCode()).isEqualTo(200);
    assertThat(second).isNotDone();

    hearApplied(TestGateway.json(first, 200).get("snapshot").asLong());
    assertThat(second.join().statusCode()).isEqualTo(200);
    assertThat(second.join().headers().firstValueAsLong(Headers.HELD)).isPresent();
  }

  private boolean isHeld() {
    return server.get("/metrics").body().contains("reach_ingest_held_batches 1");
  }

  private void hearApplied(long snapshot) {
    ManifestClient manifest = server.backend.manifest();
    var applied = new Bulletin.Applied(snapshot, snapshot, 0);
    manifest.hear(
        new Bulletin(
            "n0", manifest.progress(), 0, List.of(), false, null, null, false, null, 0, applied));
  }
}
