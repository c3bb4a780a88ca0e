package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.ChangeLimits;
import reach.api.Fence;
import reach.base.Deadline;
import reach.change.Change;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Token;
import reach.names.NameList;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// Every kind of change has a copy held back, which arrives after its retry, its refusal or a later
/// change.
class LateCopiesTest extends WithGateway {
  private static final String PAIRS = "segment,household\na/1,h\na/2,h\n";
  private static final String REMOVAL = "segment,household,op\na/1,h,remove\n";
  private static final String DETAILS = "segment,cpm\na/1,2\n";
  private static final String TOKEN = "{'name': 'feed', 'role': 'producer'}";
  private static final long HUGE = 3 * ChangeLimits.PAIRS_PER_GROUP + 1;

  enum Kind {
    ADD,
    REMOVE,
    DELETE,
    COMMIT,
    ROLLOUT,
    ISSUE,
    REVOKE,
    DRAIN,
    SET_CASE,
    UNDRAIN,
    // The order of these does not matter, so they need no fence.
    ERASE,
    OPEN,
    STAGE,
    ABANDON
  }

  /// @param later a change that this one would undo by coming after it
  private record Case(HttpRequest.Builder change, Runnable later) {}

  /// A drain asks who is down.
  @BeforeEach
  void serveStatus() {
    var status =
        new ClusterStatus(
            true, "n0", 0, 0, 0, 0, 0, 0, List.of(), List.of(), null, List.of(), FormatLevel.FIRST);
    server.transport.serve(ClusterStatus.METHOD, (_, _) -> Versioned.write(status));
  }

  private HttpRequest.Builder keyed(String method, String path, String body) {
    return server
        .request(path)
        .header("Idempotency-Key", UUID.randomUUID().toString())
        .method(method, BodyPublishers.ofString(body.replace('\'', '"')));
  }

  private Runnable making(String method, String path, String body) {
    return () -> assertThat(server.send(keyed(method, path, body)).statusCode()).isLessThan(300);
  }

  private String stagedLoad() {
    String load =
        json(server.post("/v1/loads", "{\"mode\": \"replace\"}"), 200).get("load").asString();
    making("POST", "/v1/batches?load=" + load, PAIRS).run();
    return load;
  }

  private Case stage(Kind kind) {
    Runnable add = making("POST", "/v1/batches", PAIRS);
    Runnable issue = making("POST", "/v1/tokens", TOKEN);
    Runnable revoke = making("DELETE", "/v1/tokens/feed", "");
    Runnable drain = making("POST", "/v1/nodes/n4/drain", "");
    Runnable undrain = making("DELETE", "/v1/nodes/n4/drain", "");
    add.run();
    return switch (kind) {
      case ADD ->
          new Case(keyed("POST", "/v1/batches", PAIRS), making("POST", "/v1/batches", REMOVAL));
      case REMOVE -> new Case(keyed("POST", "/v1/batches", REMOVAL), add);
      case DELETE -> new Case(keyed("POST", "/v1/deletions", "{'prefixes': ['a/']}"), add);
      case COMMIT -> new Case(keyed("POST", "/v1/loads/" + stagedLoad() + "/commit", ""), add);
      case ROLLOUT ->
          new Case(
              keyed("POST", "/v1/sketch-specs", "{'seed': 7}"),
              making("POST", "/v1/sketch-specs", "{'seed': 0}"));
      case ISSUE -> new Case(keyed("POST", "/v1/tokens", TOKEN), undrain);
      case REVOKE -> {
        issue.run();
        yield new Case(
            keyed("DELETE", "/v1/tokens/feed", ""),
            () -> {
              if (!server.machine.layout().view().tokens().isEmpty()) {
                revoke.run();
              }
              issue.run();
            });
      }
      case DRAIN -> new Case(keyed("POST", "/v1/nodes/n4/drain", ""), undrain);
      case SET_CASE ->
          new Case(
              keyed("POST", "/v1/digests", "{'length': 64, 'case': 'upper', 'force': true}"),
              making("POST", "/v1/digests", "{'length': 64, 'case': 'lower', 'force': true}"));
      case UNDRAIN -> {
        drain.run();
        yield new Case(keyed("DELETE", "/v1/nodes/n4/drain", ""), drain);
      }
      case ERASE -> new Case(keyed("POST", "/v1/erasures", "{'households': ['h']}"), add);
      case OPEN -> new Case(keyed("POST", "/v1/loads", "{'mode': 'replace'}"), add);
      case STAGE -> new Case(keyed("POST", "/v1/batches?load=" + stagedLoad(), PAIRS), add);
      case ABANDON -> new Case(keyed("DELETE", "/v1/loads/" + stagedLoad(), ""), add);
    };
  }

  private HttpRequest.Builder fenced(HttpRequest.Builder change) {
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    return change.setHeader("Reach-Fence", new Fence(mark, mark, 0).header());
  }

  private HttpResponse<String> sendChangingNothing(HttpRequest.Builder copy) {
    Object before = List.of(server.machine.progress(), server.machine.layout().view());
    HttpResponse<String> answer = server.send(copy);
    assertThat(List.of(server.machine.progress(), server.machine.layout().view()))
        .isEqualTo(before);
    return answer;
  }

  @ParameterizedTest
  @EnumSource
  void afterItsRetryACopyGetsTheFirstAnswer(Kind kind) {
    Case staged = stage(kind);
    HttpResponse<String> first = server.send(staged.change);
    assertThat(first.statusCode()).as(first.body()).isLessThan(300);
    staged.later.run();

    HttpResponse<String> late = sendChangingNothing(staged.change);
    assertThat(late.statusCode()).isEqualTo(first.statusCode());
    assertThat(late.body()).isEqualTo(first.body());
    assertThat(late.headers().firstValue("Idempotent-Replayed")).hasValue("true");
  }

  @ParameterizedTest
  @EnumSource(from = "ADD", to = "UNDRAIN")
  void afterALaterChangeACopyIsBarredUntilItsSenderRenewsIt(Kind kind) {
    Case staged = stage(kind);
    HttpRequest.Builder held = fenced(staged.change);
    staged.later.run();

    problem(sendChangingNothing(held), 412);
    assertThat(server.send(fenced(held)).statusCode()).isLessThan(300);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "COMMIT"})
  void aChangeThatWasTooLargeStaysRefusedOnceItWouldFit(Kind kind) {
    Case staged = stage(kind);
    server.segmentSize = HUGE;
    problem(server.send(staged.change), 413);
    server.segmentSize = 1;

    assertThat(problem(sendChangingNothing(staged.change), 413)).contains("use a new key");
    json(server.send(staged.change.setHeader("Idempotency-Key", "new")), 200);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "COMMIT"})
  void aCopyThatFindsItselfTooLargeAfterAnotherSucceededGetsThatAnswer(Kind kind) {
    Case staged = stage(kind);
    var first = new CompletableFuture<String>();
    server.beforeTotal =
        () -> {
          server.beforeTotal = () -> {};
          first.complete(server.send(staged.change).body());
          server.segmentSize = HUGE;
        };

    HttpResponse<String> late = server.send(staged.change);
    assertThat(late.body()).contains("\"snapshot\"").isEqualTo(first.join());
  }

  @Test
  void refusedSettingsStayRefused() {
    HttpRequest.Builder revoke = keyed("DELETE", "/v1/tokens/feed", "");
    HttpRequest.Builder issue = keyed("POST", "/v1/tokens", TOKEN);
    HttpRequest.Builder drain = keyed("POST", "/v1/nodes/n2/drain", "");
    problem(server.send(revoke), 404);
    making("POST", "/v1/tokens", TOKEN).run();
    problem(sendChangingNothing(revoke), 404);

    problem(server.send(issue), 409);
    making("DELETE", "/v1/tokens/feed", "").run();
    problem(sendChangingNothing(issue), 409);

    making("POST", "/v1/nodes/n3/drain", "").run();
    making("POST", "/v1/nodes/n4/drain", "").run();
    problem(server.send(drain), 409);
    making("DELETE", "/v1/nodes/n4/drain", "").run();
    problem(sendChangingNothing(drain), 409);
  }

  @Test
  void aBatchThatLookedSwappedStaysRefusedAndLeavesItsKeyToAnother() {
    String csv =
        IntStream.range(0, 50_000)
            .mapToObj(row -> "h-" + row + ",a/1\n")
            .collect(Collectors.joining("", "segment,household\n", ""));
    server.upload(PAIRS);
    HttpRequest.Builder batch = keyed("POST", "/v1/batches", csv);
    assertThat(problem(server.send(batch), 400)).contains("swapped");
    making("POST", "/v1/batches?many_segments=true", csv).run();

    problem(sendChangingNothing(batch), 400);
    json(server.send(batch.POST(BodyPublishers.ofString(PAIRS))), 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationThatFindsNoTokenBarsOneThatIsHeldUp(boolean hasKey) {
    HttpRequest.Builder held = fenced(keyed("POST", "/v1/tokens", TOKEN));
    String path = "/v1/tokens/feed";
    problem(server.send(hasKey ? keyed("DELETE", path, "") : server.request(path).DELETE()), 404);

    problem(sendChangingNothing(held), 412);
  }

  /// A copy that sees the token is refused only at its commit, as one that loses a race is.
  @Test
  void aReplayedRevocationSparesANewTokenOfTheSameName() {
    HttpRequest.Builder revoke = keyed("DELETE", "/v1/tokens/feed", "");
    making("POST", "/v1/tokens", TOKEN).run();
    json(server.send(revoke), 200);
    making("POST", "/v1/tokens", TOKEN).run();

    assertThat(server.send(revoke).headers().firstValue("Idempotent-Replayed")).hasValue("true");
    assertThat(server.machine.layout().view().tokens()).hasSize(1);
  }

  @Test
  void aRevocationTakesATokenThatIsMadeJustAfterItHasFoundNone() {
    var held = new Command.AddToken(0, new Token("feed", Token.Role.PRODUCER, "01"));
    var commands = new AtomicInteger();
    server.beforeCommand =
        () -> {
          if (commands.incrementAndGet() == 2) {
            server.machine.apply(Versioned.write(new Envelope(0, held)));
          }
        };

    json(server.send(keyed("DELETE", "/v1/tokens/feed", "")), 200);
    assertThat(server.machine.layout().view().tokens()).isEmpty();
  }

  @Test
  void anUndrainThatFindsNoNodeBarsADrainThatIsHeldUp() {
    HttpRequest.Builder held = fenced(keyed("POST", "/v1/nodes/n9/drain", ""));
    problem(server.send(server.request("/v1/nodes/n9/drain").DELETE()), 404);
    var node = new Member("n9", List.of(Role.SHARD), "n9", "127.0.0.1", 90);
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Boot(node, null))));

    problem(sendChangingNothing(held), 412);
  }

  @Test
  void aFencedUndrainThatFindsNoNodeIsNotOvertakenByItsOwnBar() {
    assertThat(problem(server.send(fenced(keyed("DELETE", "/v1/nodes/n9/drain", ""))), 404))
        .contains("no node named n9");
  }

  @Test
  void aRevokedTokenIsNotShownOrMadeAgain() {
    HttpRequest.Builder issue = keyed("POST", "/v1/tokens", TOKEN);
    json(server.send(issue), 201);
    making("DELETE", "/v1/tokens/feed", "").run();

    problem(sendChangingNothing(issue), 409);
  }

  @Test
  void aRolloutThatChangedNothingChangesNothingLater() {
    HttpRequest.Builder same = keyed("POST", "/v1/sketch-specs", "{'seed': 0}");
    String first = server.send(same).body();
    making("POST", "/v1/sketch-specs", "{'seed': 7}").run();

    assertThat(sendChangingNothing(same).body()).isEqualTo(first);
  }

  @ParameterizedTest
  @EnumSource(names = {"ADD", "ROLLOUT"})
  void aChangeWithNoKeyEndsWithItsConnection(Kind kind) throws IOException {
    var closed = new CompletableFuture<Void>();
    server.beforeAppend = closed::join;
    server.beforeCommand = closed::join;
    String path = kind == Kind.ADD ? "/v1/batches" : "/v1/sketch-specs";
    String body = kind == Kind.ADD ? PAIRS : "{\"seed\": 7}";
    try (Socket sender = server.unfinished(path, body.length(), body)) {
      sender.shutdownOutput();
      closed.complete(null);
      assertThat(sender.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 503");
    }
    assertThat(server.machine.progress().snapshot()).isZero();
  }

  @Test
  void aHeldSecondAttemptUndoesNothing() {
    Case staged = stage(Kind.ADD);
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    staged.later.run();

    sendChangingNothing(staged.change.header("Reach-Fence", new Fence(mark, mark, 1).header()));
  }

  /// Each attempt reads its mark just before another sender's change arrives.
  @ParameterizedTest
  @EnumSource(from = "ADD", to = "COMMIT")
  void aBusySenderWaitsForAnOvertakenChange(Kind kind) {
    long snapshot = json(repeatBesideABusySender(stage(kind)), 200).get("snapshot").asLong();

    assertThat(server.machine.progress().snapshot()).isEqualTo(snapshot + 1);
  }

  @ParameterizedTest
  @EnumSource(from = "ROLLOUT", to = "UNDRAIN")
  void aFeedOfDetailsWaitsForAnOvertakenSetting(Kind kind) {
    var staged = new Case(stage(kind).change, making("POST", "/v1/details", DETAILS));

    assertThat(repeatBesideABusySender(staged).statusCode()).isLessThan(300);
  }

  @Test
  void aSettingWithNoFenceWaitsForOvertakenDetailsAndIsNotRefused() {
    Runnable rollOut = stage(Kind.ROLLOUT).later;

    json(repeatBesideABusySender(new Case(keyed("POST", "/v1/details", DETAILS), rollOut)), 200);
  }

  private HttpResponse<String> repeatBesideABusySender(Case staged) {
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    staged.later.run();
    // So many refusals give it the longest turn, which a busy machine does not outlast.
    problem(
        server.send(staged.change.header("Reach-Fence", new Fence(mark, mark, 9).header())), 412);

    HttpRequest.Builder again = fenced(staged.change);
    var waits = new CompletableFuture<Void>();
    server.beforeQueue = () -> waits.complete(null);
    var other = CompletableFuture.runAsync(staged.later, Thread::startVirtualThread);
    CompletableFuture.anyOf(waits, other).join();
    HttpResponse<String> answer = server.send(again);
    other.join();
    return answer;
  }

  @Test
  void theClientUploadsAnOvertakenBatchOnceHoweverOftenItIsOvertaken() {
    Runnable remove = stage(Kind.ADD).later;
    var overtakes = new AtomicInteger();
    server.beforeAppend =
        new Runnable() {
          @Override
          public void run() {
            server.beforeAppend = () -> {};
            remove.run();
            server.beforeAppend = overtakes.incrementAndGet() < 2 ? this : () -> {};
          }
        };
    URI url = server.request("").build().uri();
    byte[] csv = PAIRS.getBytes(UTF_8);
    // A body that is sent again would be the spoilt one.
    server.beforeQueue = () -> Arrays.fill(csv, (byte) ',');
    try (var client = new ReachClient(List.of(url), TestGateway.TOKEN)) {
      assertThat(client.ingest(csv).pairs()).isEqualTo(2);
    }
    assertThat(overtakes).hasValue(2);
    assertThat(server.saved().getLast().segment()).startsWith("a/");
  }

  @Test
  void aKeptBatchIsHeldToItsKeyAndItsFence() {
    Case staged = stage(Kind.ADD);
    HttpRequest.Builder whole = fenced(staged.change);
    staged.later.run();
    HttpRequest.Builder held = fenced(repeat(whole, server.send(whole)));
    problem(sendChangingNothing(held.copy().setHeader("Idempotency-Key", "other")), 400);
    staged.later.run();

    HttpRequest.Builder again = repeat(whole, sendChangingNothing(held));
    assertThat(sendChangingNothing(fenced(held)).headers().firstValue("Reach-Kept")).isEmpty();
    String answer = json(server.send(fenced(again)), 200).toString();
    assertThat(json(sendChangingNothing(whole), 200)).hasToString(answer);
  }

  private HttpRequest.Builder repeat(HttpRequest.Builder whole, HttpResponse<String> refusal) {
    problem(refusal, 412);
    String id = refusal.headers().firstValue("Reach-Kept").orElseThrow();
    return whole
        .copy()
        .uri(refusal.uri().resolve("/v1/batches?kept=" + id))
        .POST(BodyPublishers.noBody());
  }

  @Test
  void aSenderThatGoesInItsTurnHoldsNobodyUpForGoodAndUndoesNothing() {
    Case staged = stage(Kind.ADD);
    HttpRequest.Builder held = fenced(staged.change);
    for (int attempt = 0; attempt < 2; attempt++) {
      staged.later.run();
      problem(sendChangingNothing(held), 412);
      held = fenced(held);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aChangeThatOutlivesItsKeyIsNotMadeAgainEvenWithANewFence(Kind kind) {
    Case staged = stage(kind);
    HttpRequest.Builder change = staged.change;
    long first = json(server.get("/v1/fence"), 200).get("mark").asLong();
    assertThat(server.send(fenced(change)).statusCode()).isLessThan(300);
    staged.later.run();
    var twoHours = new Command.Tick(0, Duration.ofHours(2).toMillis(), 60);
    server.machine.apply(Versioned.write(new Envelope(0, twoHours)));

    problem(sendChangingNothing(change), 412);
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    change.setHeader("Reach-Fence", new Fence(mark, first, 1).header());
    assertThat(problem(sendChangingNothing(change), 410)).contains("forgotten");
  }

  /// Nothing undoes the change here, so its repeat finds the token gone, or its name taken.
  @ParameterizedTest
  @EnumSource
  void aChangeThatOutlivesItsKeyIsNotRefusedForItsOwnEffect(Kind kind) {
    HttpRequest.Builder change = stage(kind).change;
    long first = json(server.get("/v1/fence"), 200).get("mark").asLong();
    assertThat(server.send(fenced(change)).statusCode()).isLessThan(300);
    var twoHours = new Command.Tick(0, Duration.ofHours(2).toMillis(), 60);
    server.machine.apply(Versioned.write(new Envelope(0, twoHours)));

    problem(sendChangingNothing(change), 412);
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    change.setHeader("Reach-Fence", new Fence(mark, first, 1).header());
    assertThat(problem(sendChangingNothing(change), 410)).contains("forgotten");
  }

  @Test
  void aDeletionTakesASegmentThatHadNoPairsWhenItWasMeasured() {
    server.upload(PAIRS);
    server.empty.add(server.dictionary.names().find("a/2"));
    making("POST", "/v1/deletions", "{'prefixes': ['a/']}").run();

    assertThat(deleted()).containsExactly("a/1", "a/2");
  }

  @Test
  void aDeletionTakesASegmentThatGetsItsNameMeanwhile() {
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          server.upload(PAIRS);
        };
    making("POST", "/v1/deletions?known_only=false", "{'segments': ['a/1', 'a/2']}").run();

    assertThat(deleted()).containsExactly("a/1", "a/2");
  }

  @Test
  void aDeletionTakesEmptySegmentsHoweverManyThereAre() {
    int names = 4 * ChangeLimits.SEGMENTS + 1;
    for (int next = 0; next < names; ) {
      var list = new NameList();
      while (next < names && !list.full()) {
        list.add("a/" + next++);
      }
      server.dictionary.intern(list, Deadline.after(Duration.ofMinutes(1)));
    }
    server.empty.add(1L, names);
    making("POST", "/v1/deletions", "{'prefixes': ['a/']}").run();

    assertThat(((Change.Delete) server.changes().getLast()).segments().length).isEqualTo(names);
  }

  private List<String> deleted() {
    int[] segments = ((Change.Delete) server.changes().getLast()).segments();
    return Arrays.stream(segments).mapToObj(server.dictionary.names()::name).toList();
  }

  @Test
  void aMisspelledParameterOrFenceIsRefused() {
    assertThat(problem(server.send(keyed("POST", "/v1/batches?load_id=7", PAIRS)), 400))
        .contains("load_id");
    problem(server.send(keyed("POST", "/v1/deletions?dry_run=true", "{'prefixes': ['a']}")), 400);
    problem(server.send(keyed("POST", "/v1/batches", PAIRS).header("Reach-Fence", "7")), 400);
    problem(server.send(fenced(server.batch(BodyPublishers.ofString(PAIRS)))), 400);
    server.assertNothingSaved();
  }
}
