package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.gateway.TestGateway.Pair;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.sketch.Household;

/// A UUID with its dashes, and without.
class UuidSpellingTest extends WithStores {
  private static final String DASHED = "123e4567-e89b-42d3-a456-426614174000";
  private static final String BARE = "123e4567e89b42d3a456426614174000";

  @BeforeEach
  void found() {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Found("first"))));
  }

  @ParameterizedTest
  @CsvSource({DASHED + "," + BARE, BARE + "," + DASHED})
  void theSecondSpellingIsRefusedAndOtherIdsOfItsLengthAreNot(String first, String second)
      throws IOException {
    json(add(first), 200);
    server.knownAt = _ -> Set.of(Household.of(first));

    assertThat(json(add(second.toUpperCase(Locale.ROOT)), 400).toString()).contains("dashes");
    String other = second.replace("123", "fed");
    json(add(other), 200);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("s", first), Pair.of("s", other));
  }

  @Test
  void oneBatchMayNotHaveBoth() {
    json(add(BARE + "\ns," + DASHED), 400);
  }

  @ParameterizedTest
  @CsvSource({DASHED + "," + BARE, BARE + "," + DASHED})
  void anErasureCoversBoth(String stored, String erased) throws IOException {
    json(add(stored), 200);
    change("/v1/erasures", "{'households': ['%s']}".formatted(erased));
    assertThat(contents(stores)).isEmpty();
  }

  @Test
  void anErasedUuidTakesRoomForItsTwoCasesAndOneTwin() throws IOException {
    json(add(DASHED), 200);
    server.blocks.clear();
    json(server.post("/v1/erasures", "{\"households\": [\"%s\"]}".formatted(DASHED)), 200);
    assertThat(server.erased())
        .containsExactlyInAnyOrder(
            Household.of(DASHED),
            Household.of(DASHED.toUpperCase(Locale.ROOT)),
            Household.of(BARE));
  }

  @Test
  void anErasureCoversATwinThatIsStoredInBase64() throws IOException {
    json(server.post("/v1/digests", "{\"length\": 32, \"form\": \"base64\"}"), 200);
    json(add(BARE), 200);
    change("/v1/erasures", "{'households': ['%s']}".formatted(DASHED));
    assertThat(contents(stores)).isEmpty();
  }

  @Test
  @ExpectedToFail("only `reach load` compares the batches of one load")
  void twoBatchesOfOneLoadMayNotHaveBoth() {
    String load =
        json(server.post("/v1/loads", "{\"mode\": \"replace\"}"), 200).get("load").asString();
    json(server.post("/v1/batches?load=" + load, "segment,household\na," + DASHED + "\n"), 200);
    json(server.post("/v1/batches?load=" + load, "segment,household\nb," + BARE + "\n"), 400);
  }

  private HttpResponse<String> add(String household) {
    return server.post("/v1/batches", "segment,household\ns," + household + "\n");
  }
}
