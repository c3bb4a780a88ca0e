package reach.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import java.lang.ref.WeakReference;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.AllowedSegment;
import reach.api.BatchOption;
import reach.api.Fence;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.FakeGateway.Reply;
import reach.client.FakeGateway.Request;
import tools.jackson.databind.JsonNode;

class ReachClientTest {
  private static final Reply SNAPSHOT = new Reply(200, "{\"snapshot\": 7, \"pairs\": 1}");
  private static final byte[] BATCH = "segment,household\na,1\n".getBytes(UTF_8);

  private final List<AutoCloseable> opened = new ArrayList<>();

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable closeable : opened) {
      closeable.close();
    }
  }

  @Test
  void allAttemptsAtABatchShareAKeyThatNoOtherBatchHas() {
    var attempts = new AtomicInteger();
    var saved = new FakeGateway.Reply(200, "{\"snapshot\":1,\"pairs\":0}");
    try (var gateway =
            new FakeGateway(
                _ -> attempts.incrementAndGet() == 1 ? FakeGateway.Reply.HANG_UP : saved);
        var client = new ReachClient(List.of(gateway.url()), "secret")) {
      client.ingest(new byte[1]);
      client.ingest(new byte[1]);

      List<String> keys = gateway.requests().stream().map(FakeGateway.Request::key).toList();
      assertThat(keys).hasSize(3).doesNotContainNull();
      assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
    }
  }

  @Test
  void aTokenThatWasRenewedWhileItsRequestWaitedIsTriedUnderTheSameKey() {
    var token = new AtomicReference<>("old");
    var expired = new Reply(401, "{\"detail\": \"the JWT has expired\"}");
    FakeGateway gateway =
        gateway(asked -> token.getAndSet("new").equals("old") ? expired : SNAPSHOT);
    try (var client = new ReachClient(List.of(gateway.url()), token::get, null)) {
      assertThat(client.ingest(BATCH).snapshot()).isEqualTo(7);
    }
    assertThat(gateway.requests())
        .extracting(Request::authorization)
        .containsExactly("Bearer old", "Bearer new");
    assertThat(gateway.requests().stream().map(Request::key).distinct()).hasSize(1);

    FakeGateway refusing = gateway(_ -> expired);
    assertThatThrownBy(() -> client(refusing).ingest(BATCH)).hasMessageContaining("expired");
    assertThat(refusing.requests()).hasSize(1);
  }

  @Test
  void questionIsSentFlatWithTheTokenAndNewAnswerFieldsAreSkipped() {
    String answer =
        """
        {"snapshot": 3, "reach": 9, "reach_low": 8, "reach_high": 10, "exact": false, "new": 1}""";
    FakeGateway gateway = gateway(_ -> new Reply(200, answer));
    var request = new ReachRequest(List.of("a"), Target.EVERYONE, false, new When(3L, null, 9000));

    assertThat(client(gateway).reach(request)).isEqualTo(new ReachAnswer(3, 9, 8, 10, false));

    Request sent = gateway.requests().getFirst();
    assertThat(sent.authorization()).isEqualTo("Bearer secret");
    assertThat(Json.MAPPER.readTree(sent.body()))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"segments": ["a"], "target": {"all_of": [], "any_of": [], "none_of": []},
                 "exact": false, "snapshot": 3, "timeout_ms": 9000}"""));
  }

  @Test
  void aGatewayThatKnowsNoTimesDoesNotPassOffItsNewestSnapshot() {
    var unknown = new Reply(404, "{\"detail\":\"Endpoint not found\"}");
    ReachClient client =
        client(gateway(asked -> asked.uri().startsWith("/v1/snapshot") ? SNAPSHOT : unknown));

    assertThatThrownBy(() -> client.snapshotAt(Instant.EPOCH)).hasMessageContaining("not found");
  }

  @Test
  void callsThatTakeEveryThreadOfTheCommonPoolAreAnswered() {
    ReachClient client = client(gateway(_ -> SNAPSHOT));
    int threads = ForkJoinPool.getCommonPoolParallelism();
    AtomicInteger started = new AtomicInteger();
    Supplier<Long> call =
        () -> {
          started.incrementAndGet();
          await().pollInSameThread().until(() -> started.get() == threads);
          return client.ingest(BATCH).snapshot();
        };

    var calls = Stream.generate(() -> CompletableFuture.supplyAsync(call)).limit(threads).toList();

    assertThat(calls).allSatisfy(each -> assertThat(each.join()).isEqualTo(7));
  }

  @Test
  void anAcknowledgedBatchIsNotKeptByItsIdleConnection() {
    FakeGateway gateway = gateway(_ -> SNAPSHOT);
    ReachClient client = client(gateway);
    String csv = "segment,household\n" + "a,1\n".repeat(50_000);
    WeakReference<byte[]> sent = send(client, csv);

    System.gc();

    assertThat(sent.get()).isNull();
    assertThat(gateway.requests().getFirst().body()).isEqualTo(csv);
  }

  private static WeakReference<byte[]> send(ReachClient client, String csv) {
    byte[] batch = csv.getBytes(UTF_8);
    client.ingest(batch);
    return new WeakReference<>(batch);
  }

  @Test
  void prefixStaysOneQueryValue() {
    FakeGateway gateway =
        gateway(_ -> new Reply(200, "{\"snapshot\":1,\"matches\":0,\"segments\":[]}"));
    client(gateway).segments("a b&limit=1+é", 5);
    assertThat(gateway.requests().getFirst().uri())
        .isEqualTo("/v1/segments?prefix=a%20b%26limit%3D1%2B%C3%A9&limit=5");
  }

  @Test
  void gatewaysTakeTurns() {
    List<URI> urls =
        List.of(URI.create("http://a"), URI.create("http://b"), URI.create("http://c"));
    var gateways = new Gateways(urls);
    assertThat(urls.stream().map(_ -> briefCall(gateways)))
        .containsExactlyInAnyOrderElementsOf(urls);

    gateways.avoid(urls.getFirst());
    assertThat(urls.stream().map(_ -> briefCall(gateways))).doesNotContain(urls.getFirst());
  }

  @Test
  void busyGatewayIsPassedOverUntilItsCallEnds() {
    var gateways = new Gateways(List.of(URI.create("http://a"), URI.create("http://b")));
    URI busy = gateways.take(_ -> true, _ -> 0).orElseThrow();
    assertThat(List.of(briefCall(gateways), briefCall(gateways))).doesNotContain(busy);

    gateways.release(busy);
    assertThat(briefCall(gateways)).isEqualTo(busy);
  }

  private static URI briefCall(Gateways gateways) {
    URI gateway = gateways.take(_ -> true, _ -> 0).orElseThrow();
    gateways.release(gateway);
    return gateway;
  }

  @Test
  void patienceFollowsTheUsualWaitSoThatASlowClusterIsNotAskedTwice() {
    URI url = URI.create("http://a");
    var gateways = new Gateways(List.of(url));
    gateways.answered(url, "/v1/plans", Duration.ofSeconds(4));
    assertThat(gateways.patience("/v1/plans")).isEqualTo(Duration.ofSeconds(12));
    assertThat(gateways.patience("/v1/snapshot")).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void crowdedGatewayHasStalledOnlyIfItAloneIsSilentForAUsualWait() {
    URI paused = URI.create("http://a");
    URI working = URI.create("http://b");
    var millis = new AtomicLong();
    var gateways = new Gateways(List.of(paused, working), () -> millis.get() * 1_000_000);
    LongPredicate stalledAt =
        time -> {
          millis.set(time);
          gateways.answered(working, "/v1/plans", Duration.ofSeconds(2));
          return gateways.hasStalled(paused, "/v1/plans");
        };
    for (int calls = 1; calls < Gateways.CROWD; calls++) {
      gateways.take(paused::equals, _ -> 0);
    }
    assertThat(stalledAt.test(10_000)).as("too few calls").isFalse();

    gateways.take(paused::equals, _ -> 0);
    assertThat(stalledAt.test(11_900)).as("under a usual wait").isFalse();
    assertThat(stalledAt.test(12_100)).isTrue();

    millis.set(13_000);
    assertThat(gateways.hasStalled(paused, "/v1/plans")).as("all are silent").isFalse();

    gateways.answered(paused, "/v1/plans", Duration.ofSeconds(2));
    assertThat(stalledAt.test(14_900)).as("it has answered").isFalse();
  }

  @Test
  void everyCallIsAnsweredWhileOneGatewayWorks() {
    FakeGateway dead = gateway(_ -> SNAPSHOT);
    FakeGateway paused = gateway(_ -> Reply.SILENCE);
    ReachClient client =
        client(
            dead,
            paused,
            gateway(_ -> Reply.HANG_UP),
            gateway(_ -> new Reply(502, "<html>Bad gateway</html>")),
            gateway(_ -> SNAPSHOT));
    dead.close();
    for (int call = 0; call < 10; call++) {
      assertThat(client.ingest(BATCH)).isEqualTo(new ReachClient.Receipt(7, 1));
    }
  }

  @Test
  void silentGatewayIsJoinedByAnotherAndThenAvoided() {
    var first = new AtomicInteger();
    Function<Request, Reply> silentOnce =
        _ -> first.getAndIncrement() == 0 ? Reply.SILENCE : SNAPSHOT;
    FakeGateway one = gateway(silentOnce);
    FakeGateway other = gateway(silentOnce);
    ReachClient client = client(one, other);
    for (int call = 0; call < 3; call++) {
      assertThat(client.snapshot()).isEqualTo(7);
    }
    assertThat(List.of(one.requests().size(), other.requests().size()))
        .containsExactlyInAnyOrder(1, 3);
  }

  @Test
  void aGatewayThatIsUnavailableIsAvoidedByLaterCalls() {
    FakeGateway behind = gateway(_ -> new Reply(503, ""));
    ReachClient client = client(behind, gateway(_ -> SNAPSHOT));
    for (int call = 0; call < 6; call++) {
      assertThat(client.snapshot()).isEqualTo(7);
    }
    assertThat(behind.requests()).hasSizeLessThan(3);
  }

  @Test
  void aCallWhoseOnlyConnectionIsSilentIsSentAgainOnANewOne() {
    ReachClient client = client(inTurn(Reply.SILENCE, SNAPSHOT, SNAPSHOT));
    assertThat(client.snapshot()).isEqualTo(7);
    assertThat(client.snapshot()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0,10", "256,42", "8192,90"})
  void anUploadGetsTimeToDrainAndStillANewConnectionBeforeItsTimeout(int kib, int seconds) {
    var batch =
        new Call("POST", "/v1/batches", Call.CSV, new byte[kib << 10], Duration.ofMinutes(2));
    assertThat(Failover.reconnectAfter(batch)).isEqualTo(Duration.ofSeconds(seconds));
  }

  @Test
  void aPausedGatewayIsLeftHoweverLongAnswersUsuallyTake() {
    var asked = new AtomicInteger();
    Function<Request, Reply> pausesTheFirst =
        request -> asked.getAndIncrement() == 0 ? Reply.SILENCE : SNAPSHOT;
    List<FakeGateway> both = List.of(gateway(pausesTheFirst), gateway(pausesTheFirst));
    var gateways = new Gateways(both.stream().map(FakeGateway::url).toList());
    URI next = gateways.all().getFirst();
    both.stream().filter(each -> each.url().equals(next)).forEach(FakeGateway::pause);
    gateways.answered(next, "/v1/snapshot", Duration.ofHours(1));
    var failover = new Failover(HttpClient::newHttpClient, gateways, () -> "token");
    opened.add(failover::close);

    assertThat(failover.repeatable(Call.bodiless("GET", "/v1/snapshot", Duration.ofSeconds(30))))
        .asString()
        .isEqualTo(SNAPSHOT.body());
  }

  /// The gateway stands for a slow link, and answers once it has been asked for its pulse twice.
  @Test
  void aFirstLargeUploadIsNotCopiedWhileItsGatewayLives() {
    List<FakeGateway> both = new ArrayList<>();
    Function<Request, Reply> slow =
        _ -> {
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () ->
                      both.stream().anyMatch(each -> each.pulses() > 1)
                          || both.stream().noneMatch(each -> each.requests().isEmpty()));
          return SNAPSHOT;
        };
    both.addAll(List.of(gateway(slow), gateway(slow)));
    var gateways = new Gateways(both.stream().map(FakeGateway::url).toList());
    gateways.answered(both.getFirst().url(), "/v1/batches", Duration.ofMillis(1));

    uploadLarge(gateways);
    assertThat(both.stream().mapToInt(each -> each.requests().size()).sum()).isOne();
  }

  @Test
  void aFirstLargeUploadGoesAroundTwoPausedGateways() {
    var asked = new AtomicInteger();
    Function<Request, Reply> third = _ -> asked.incrementAndGet() < 3 ? Reply.SILENCE : SNAPSHOT;
    List<FakeGateway> all = List.of(gateway(third), gateway(third), gateway(third));
    var gateways = new Gateways(all.stream().map(FakeGateway::url).toList());
    URI last = gateways.all().getLast();
    all.stream().filter(each -> !each.url().equals(last)).forEach(FakeGateway::pause);

    uploadLarge(gateways);
    assertThat(all).allMatch(each -> each.requests().size() == 1);
  }

  @Test
  void anUploadIsNotCopiedToAGatewayThatHoldsAnother() {
    var held = new AtomicInteger();
    var backedUp = new AtomicBoolean();
    Function<Request, Reply> slow =
        _ -> {
          held.incrementAndGet();
          await().atMost(Duration.ofMinutes(1)).until(() -> !backedUp.get());
          held.decrementAndGet();
          return SNAPSHOT;
        };
    var gateways = new Gateways(List.of(gateway(slow).url(), gateway(slow).url()));
    var failover = new Failover(HttpClient::newHttpClient, gateways, () -> "token");
    opened.add(failover::close);
    Supplier<Call> upload =
        () -> new Call("POST", "/v1/batches", Call.CSV, new byte[1 << 20], Duration.ofMinutes(1));
    gateways.answered(gateways.all().getFirst(), upload.get().endpoint(), Duration.ofMillis(1));

    backedUp.set(true);
    try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 2; i++) {
        senders.execute(() -> failover.repeatable(upload.get()));
      }
      try {
        await()
            .during(Gateways.LEAST_PATIENCE.multipliedBy(2))
            .atMost(Duration.ofSeconds(20))
            .until(() -> held.get() == 2);
      } finally {
        backedUp.set(false);
      }
    }
  }

  @Test
  void aRefusedUploadRestsLongerEachTime() {
    var calls = new AtomicInteger();
    FakeGateway gateway =
        gateway(_ -> calls.getAndIncrement() < 2 ? new Reply(429, "{}") : SNAPSHOT);
    uploadLarge(new Gateways(List.of(gateway.url())));
    List<Request> requests = gateway.requests();
    assertThat(Duration.ofNanos(requests.get(2).nanos() - requests.get(1).nanos()))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
  }

  private void uploadLarge(Gateways gateways) {
    var failover = new Failover(HttpClient::newHttpClient, gateways, () -> "token");
    opened.add(failover::close);
    failover.repeatable(
        new Call("POST", "/v1/batches", Call.CSV, new byte[1 << 20], Duration.ofMinutes(1)));
  }

  @Test
  void retryWaitsForRetryAfter() {
    var calls = new AtomicInteger();
    FakeGateway gateway =
        gateway(_ -> calls.getAndIncrement() == 0 ? new Reply(429, "{}") : SNAPSHOT);
    ReachClient client = client(gateway);
    assertThat(client.snapshot()).isEqualTo(7);
    assertThat(client.refusalsSeen()).isEqualTo(1);
    List<Request> requests = gateway.requests();
    assertThat(Duration.ofNanos(requests.get(1).nanos() - requests.get(0).nanos()))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void timeoutReportsTheLastRefusal() {
    ReachClient client = client(gateway(_ -> new Reply(503, "{\"detail\": \"shard 4 is gone\"}")));
    assertThatThrownBy(() -> client.ingest(BATCH, Duration.ofSeconds(3)))
        .hasMessage("shard 4 is gone");
  }

  @ParameterizedTest
  @CsvSource({
    "400, about:blank, MALFORMED",
    "401, x, UNAUTHENTICATED",
    "410, urn:reach:snapshot-expired, SNAPSHOT_EXPIRED",
    "422, urn:reach:unknown-segments, UNKNOWN_SEGMENTS",
    "422, urn:reach:future-snapshot, FUTURE_SNAPSHOT",
    "415, x, MALFORMED"
  })
  void problemBecomesARefusalAndIsNotRetried(int status, String type, Reason reason) {
    String problem =
        "{\"type\": \"%s\", \"detail\": \"why\", \"unknown_segments\": [\"a\"]}".formatted(type);
    FakeGateway gateway = gateway(_ -> new Reply(status, problem));
    Refusal refusal = catchThrowableOfType(Refusal.class, client(gateway)::snapshot);
    assertThat(refusal.reason()).isEqualTo(reason);
    assertThat(refusal.detail()).isEqualTo("why");
    assertThat(refusal.segments()).containsExactly("a");
    assertThat(gateway.requests()).hasSize(1);
  }

  @Test
  void batchCarriesItsOptionsAndItsRefusalListsTheBadRows() {
    FakeGateway gateway =
        gateway(_ -> new Reply(400, "{\"bad_rows\": [{\"line\": 2, \"detail\": \"why\"}]}"));
    Refusal refusal =
        catchThrowableOfType(
            Refusal.class,
            () ->
                client(gateway)
                    .ingest(BATCH, Duration.ofSeconds(30), Set.of(BatchOption.values())));
    assertThat(refusal.badRows()).containsExactly(new Refusal.BadRow(2, "why"));
    assertThat(gateway.requests())
        .extracting(Request::uri)
        .containsExactly("/v1/batches?verbatim_ids=true&many_segments=true&padded_ids=true");
  }

  @Test
  void batchNamesItsAllowedSegmentsInOneOrder() {
    FakeGateway gateway = gateway(_ -> new Reply(200, "{\"snapshot\": 1, \"pairs\": 1}"));
    client(gateway)
        .ingest(
            BATCH,
            Duration.ofSeconds(30),
            Set.of(new AllowedSegment("NA"), new AllowedSegment("N/A"), BatchOption.PADDED_IDS));
    assertThat(gateway.requests())
        .extracting(Request::uri)
        .containsExactly("/v1/batches?padded_ids=true&allow_segment=N%2FA&allow_segment=NA");
  }

  @Test
  void postThatMayHaveTakenEffectIsNotRepeated() {
    var posts = new AtomicInteger();
    Function<Request, Reply> diesOnPost =
        request -> {
          boolean post = request.method().equals("POST");
          posts.addAndGet(post ? 1 : 0);
          return post ? Reply.HANG_UP : SNAPSHOT;
        };
    ReachClient client = client(gateway(diesOnPost), gateway(diesOnPost));
    assertThatThrownBy(() -> client.post("/v1/sketch-specs", Map.of("seed", 7), JsonNode.class))
        .hasMessageContaining("may have taken effect");
    assertThat(posts).hasValue(1);
  }

  private static Reply problem(int status, String type) {
    return new Reply(
        status, "{\"type\": \"urn:reach:problem:%s\", \"detail\": \"no\"}".formatted(type));
  }

  private FakeGateway inTurn(Reply... replies) {
    var next = new AtomicInteger();
    return gateway(_ -> replies[next.getAndIncrement()]);
  }

  @Test
  void anOvertakenChangeIsSentAgainWithItsKeyAndANewFence() {
    FakeGateway gateway = inTurn(problem(412, "overtaken"), SNAPSHOT, SNAPSHOT);
    ReachClient client = client(gateway);
    client.ingest(BATCH);
    client.ingest(BATCH);

    List<Request> sent = gateway.requests();
    assertThat(sent)
        .extracting(request -> request.fence().replaceFirst(", sender=.*", ""))
        .containsExactly(
            "seen=1, began=1, overtaken=0",
            "seen=2, began=2, overtaken=1",
            "seen=3, began=3, overtaken=0");
    assertThat(sent.get(1).key()).isEqualTo(sent.get(0).key());
    assertThat(sent.get(1).body()).isEqualTo(sent.get(0).body());
  }

  @Test
  void aChangeThatWasGivenUpOnIsBarredByTheNext() {
    FakeGateway gateway = inTurn(SNAPSHOT, Reply.HANG_UP, SNAPSHOT);
    ReachClient client = client(gateway);
    client.ingest(BATCH);
    assertThatThrownBy(() -> client.delete("/v1/tokens/a")).isInstanceOf(Refusal.class);
    client.ingest(BATCH);

    List<Long> senders =
        gateway.requests().stream().map(each -> Fence.parse(each.fence()).sender()).toList();
    assertThat(senders.get(1)).isEqualTo(senders.get(0)).isNotEqualTo(senders.get(2));
  }

  @Test
  void aChangeWhoseKeyMayBeForgottenStaysInDoubt() {
    FakeGateway gateway =
        inTurn(Reply.HANG_UP, problem(412, "overtaken"), problem(410, "key-expired"));
    assertThatThrownBy(() -> client(gateway).ingest(BATCH))
        .isInstanceOfSatisfying(Refusal.class, refusal -> assertThat(refusal.inDoubt()).isTrue());

    assertThat(gateway.requests().getLast().fence()).startsWith("seen=2, began=1,");
  }

  @ParameterizedTest
  @CsvSource({
    "true, 401, unauthenticated, true",
    "true, 404, , true",
    "true, 413, too-large, false",
    "false, 401, unauthenticated, false"
  })
  void aRefusalOfOneAttemptLeavesAnUnansweredOneInDoubt(
      boolean replyIsLost, int status, String type, boolean inDoubt) {
    Reply refusal = type == null ? new Reply(status, "a proxy's page") : problem(status, type);
    ReachClient client = client(replyIsLost ? inTurn(Reply.HANG_UP, refusal) : inTurn(refusal));

    Refusal refused = catchThrowableOfType(Refusal.class, () -> client.ingest(BATCH));
    assertThat(refused.reason().status()).isEqualTo(status);
    assertThat(refused.inDoubt()).isEqualTo(inDoubt);
  }

  @Test
  void postGoesAroundAPausedGateway() {
    FakeGateway paused = FakeGateway.paused();
    opened.add(paused);
    ReachClient client = client(paused, gateway(_ -> SNAPSHOT));
    client.post("/v1/tokens", Map.of(), JsonNode.class);
    client.delete("/v1/tokens/a");
    assertThat(paused.requests()).allMatch(request -> request.uri().equals("/v1/fence"));
  }

  @Test
  void stoppedClusterIsReportedWithoutWaitingForTheTimeout() {
    FakeGateway gateway = gateway(_ -> SNAPSHOT);
    ReachClient client = client(gateway);
    gateway.close();
    assertThatThrownBy(client::snapshot)
        .hasMessage("cannot reach %s: nothing is listening there", gateway.url());
  }

  @Test
  void closingEndsTheCallsInFlightAndRefusesLaterOnes() {
    FakeGateway gateway = gateway(request -> request.body().isEmpty() ? SNAPSHOT : Reply.SILENCE);
    ReachClient client = client(gateway);
    client.snapshot();
    var inFlight = CompletableFuture.runAsync(() -> client.ingest(BATCH));
    await().until(() -> gateway.requests().size() == 2);

    client.close();

    assertThatThrownBy(inFlight::join).hasRootCauseMessage("the client is closed");
    assertThatThrownBy(client::snapshot).hasMessage("the client is closed");
  }

  @Test
  void badTokenIsNeverQuoted() {
    assertThatThrownBy(() -> new ReachClient(List.of(URI.create("http://a")), "top\nsecret"))
        .isInstanceOf(Refusal.class)
        .hasMessageNotContaining("secret");
  }

  private FakeGateway gateway(Function<Request, Reply> behaviour) {
    var gateway = new FakeGateway(behaviour);
    opened.add(gateway);
    return gateway;
  }

  private ReachClient client(FakeGateway... gateways) {
    var client = new ReachClient(Arrays.stream(gateways).map(FakeGateway::url).toList(), "secret");
    opened.add(client);
    return client;
  }
}
