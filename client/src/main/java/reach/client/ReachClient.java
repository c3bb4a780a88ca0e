package reach.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import reach.api.AllowedSegment;
import reach.api.BatchOption;
import reach.api.BudgetCurve;
import reach.api.CommitReceipt;
import reach.api.DetailReceipt;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.Erasure;
import reach.api.ErasureStatus;
import reach.api.ExpiryRule;
import reach.api.FormSetting;
import reach.api.Goal;
import reach.api.HistoryPage;
import reach.api.HistoryRequest;
import reach.api.IssuedToken;
import reach.api.Likeness;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.api.Overlap;
import reach.api.PinPeriod;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.QuestionJson;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.RevertReceipt;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.SignOnSettings;
import reach.api.Target;
import reach.api.TokenRequest;
import reach.api.Voters;
import reach.api.Waiver;
import reach.api.When;
import reach.base.Json;
import reach.base.Pools;
import reach.base.Refusal;
import tools.jackson.databind.node.ObjectNode;

/// Calls a cluster through whichever of its gateways answers.
///
/// Every method retries until its time is up, and throws [reach.base.Refusal] when it gives up. All
/// attempts at one change carry one idempotency key, so it takes effect at most once. A change that
/// was given up on [in doubt][reach.base.Refusal#inDoubt] may still take effect, but its
/// [fence][reach.api.Fence] keeps it from undoing a later one.
public final class ReachClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(30);

  /// Giving up on a correction leaves it in doubt, so it outlasts a gateway's own limit twice over.
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(70);

  /// A revert passes its pairs through one gateway, which takes minutes for the largest.
  private static final Duration REVERT_TIMEOUT = Duration.ofMinutes(10);

  private static final int MIN_THREADS = 3;

  /// Added to a question's own timeout, so that the gateway's refusal arrives and names the cause.
  private static final Duration GRACE = Duration.ofSeconds(2);

  /// A saved batch.
  ///
  /// @param snapshot this one and every later one hold the batch
  /// @param pairs the rows received
  /// @param expired those of them that were dropped, since their day is past their segment's rule
  public record Receipt(long snapshot, long pairs, long expired) {
    public Receipt(long snapshot, long pairs) {
      this(snapshot, pairs, 0);
    }
  }

  record Rules(List<ExpiryRule> rules) {}

  record Latest(long snapshot) {}

  record Upgraded(int level) {}

  record Tokens(List<IssuedToken> tokens) {}

  private final Failover failover;

  /// Connects over HTTP, or over HTTPS with the JVM's trusted certificates.
  public ReachClient(List<URI> gateways, String token) {
    this(gateways, token, null);
  }

  /// @param tls the certificates to trust, or null for the JVM's
  public ReachClient(List<URI> gateways, String token, @Nullable SSLContext tls) {
    this(gateways, () -> token, tls);
  }

  /// For JWTs, which may expire before the client is closed.
  ///
  /// @param token is asked before each attempt, on any thread
  public ReachClient(List<URI> gateways, Supplier<String> token, @Nullable SSLContext tls) {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(fewThreads())
            .connectTimeout(CONNECT_TIMEOUT);
    if (tls != null) {
      builder.sslContext(tls);
    }
    this.failover = new Failover(builder::build, new Gateways(gateways), token);
  }

  /// The default pool has a thread for each upload. Until the cipher is compiled each is busy, and
  /// together they can starve the compiler for a minute.
  private static Executor fewThreads() {
    int threads = Math.max(MIN_THREADS, Runtime.getRuntime().availableProcessors());
    return Pools.fixed("http", threads);
  }

  public PlanAnswer plan(PlanRequest request) {
    return WireForm.read(planJson(request), PlanAnswer.class);
  }

  /// The answer to a plan, exactly as the gateway sent it.
  public byte[] planJson(PlanRequest request) {
    try {
      return ask("/v1/plans", request, request.when());
    } catch (Refusal refusal) {
      // Those are the words of a gateway of 0.8.0, to a user who wrote no JSON.
      if (request.usesUnions() && refusal.detail().endsWith(" must be an object")) {
        throw new Refusal(
            refusal.reason(),
            "the gateway runs release 0.8.0, which takes only one set of words, and no excluded words beside an excluded prefix; ask again once it is upgraded");
      }
      if (request.usesSeeds() && refusal.detail().startsWith("unknown field ")) {
        throw new Refusal(
            refusal.reason(),
            "the gateway runs release 0.8.0, which takes no seed; ask again once it is upgraded");
      }
      throw refusal;
    }
  }

  /// Plans so many evenly spaced budgets, up to the request's own, on one snapshot.
  public BudgetCurve curve(PlanRequest request, int points) {
    return new PlanLoops(this::plan).curve(request, points);
  }

  /// Looks for the cheapest plan that reaches a goal, or without impressions for the shortest, on
  /// one snapshot. The request's `k` and budget are limits. It takes up to about 20 plans.
  public Goal.Result planFor(Goal goal, PlanRequest request) {
    return new PlanLoops(this::plan).goal(request, goal);
  }

  public ReachAnswer reach(ReachRequest request) {
    return WireForm.read(reachJson(request), ReachAnswer.class);
  }

  /// The answer to a reach count, exactly as the gateway sent it.
  public byte[] reachJson(ReachRequest request) {
    return ask("/v1/reach", request, request.when());
  }

  /// Reads a plan that was saved from [#planJson], `reach plan --json` or the page. It refuses
  /// anything else as `MALFORMED`.
  public static PlanAnswer readPlan(InputStream json) throws IOException {
    return WireForm.savedPlan(json);
  }

  /// Makes two counts, such as two plans' [recounts][PlanAnswer#recount], and finds the households
  /// that they share. Each keeps its own target, and all is counted on the first one's snapshot.
  public Overlap overlap(ReachRequest first, ReachRequest second) {
    ReachAnswer one = reach(first);
    var pin = new When(one.snapshot(), null, first.when().timeoutMs(), one.cluster());
    ReachAnswer two = reach(second.at(pin));
    long both = Math.min(one.reach(), two.reach());
    boolean exact = one.exact() && two.exact();
    if (both > 0) {
      Set<String> skipped = new HashSet<>(Objects.requireNonNullElse(two.unmatched(), List.of()));
      List<String> counted =
          second.segments().stream().filter(id -> !skipped.contains(id)).toList();
      Target inSecond = second.target().and(new Target(List.of(), counted, List.of()));
      ReachAnswer shared =
          reach(
              new ReachRequest(first.segments(), first.target().and(inSecond), exact, pin)
                  .skippingUnknown());
      both = Math.min(both, shared.reach());
    }
    return new Overlap(one, two, both, one.reach() - both, two.reach() - both, exact);
  }

  /// Saves CSV with the header `segment,household` or `segment,household,op`, whole or not at all.
  /// An `op` is `add` or `remove`, and the last row for a pair wins. A refusal lists the [bad
  /// rows][reach.base.Refusal#badRows].
  public Receipt ingest(byte[] csv) {
    return ingest(csv, USUAL_TIMEOUT);
  }

  public Receipt ingest(byte[] csv, Duration timeout) {
    return ingest(csv, timeout, Set.of());
  }

  /// @param options say that what looks like a mistake is meant
  public Receipt ingest(byte[] csv, Duration timeout, Set<? extends Waiver> options) {
    return ingest(csv, timeout, options, UUID.randomUUID().toString());
  }

  /// @param key names this batch, so that a later call or another process can repeat it safely
  public Receipt ingest(byte[] csv, Duration timeout, Set<? extends Waiver> options, String key) {
    return ingest(csv, timeout, options, key, null);
  }

  /// Saves a batch whose pairs were seen on a day in UTC, from which they [expire][#setExpiry].
  public Receipt ingest(byte[] csv, LocalDate day) {
    return ingest(csv, USUAL_TIMEOUT, Set.of(), UUID.randomUUID().toString(), day);
  }

  /// @param day null for that of the commit
  public Receipt ingest(
      byte[] csv,
      Duration timeout,
      Set<? extends Waiver> options,
      String key,
      @Nullable LocalDate day) {
    return batch(queryWith(day), csv, timeout, options, key);
  }

  private static StringJoiner queryWith(@Nullable LocalDate day) {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    return day == null ? query : query.add("day=" + day);
  }

  private Receipt batch(
      StringJoiner query, byte[] csv, Duration timeout, Set<? extends Waiver> options, String key) {
    var call = new Call("POST", "/v1/batches" + with(options, query), Call.CSV, csv, timeout);
    return WireForm.read(failover.change(call.withKey(key), true), Receipt.class);
  }

  /// The order is fixed, since a repeat with the same key must have the same query.
  private static String with(Set<? extends Waiver> options, StringJoiner query) {
    Stream.of(BatchOption.values())
        .filter(options::contains)
        .forEach(option -> query.add(option.parameter() + "=true"));
    options.stream()
        .flatMap(option -> option instanceof AllowedSegment one ? Stream.of(one.id()) : Stream.of())
        .sorted()
        .forEach(id -> query.add(AllowedSegment.PARAMETER + "=" + encode(id)));
    return query.toString();
  }

  /// Begins to replace segments: [#stage] their new pairs, and then [#commit] or [#abandon].
  public OpenLoad openLoad() {
    return change("POST", "/v1/loads", Map.of("mode", "replace"), OpenLoad.class);
  }

  /// Begins to replace all the segments under a prefix. Its commit also empties those that the load
  /// does not name, and a row outside the prefix is refused.
  public OpenLoad openLoad(String prefix) {
    return change("POST", "/v1/loads", Map.of("mode", "replace", "prefix", prefix), OpenLoad.class);
  }

  /// Adds CSV with the header `segment,household` to an open load. No answer shows it yet.
  public Receipt stage(String load, byte[] csv, Duration timeout, Set<? extends Waiver> options) {
    return stage(load, csv, timeout, options, null);
  }

  /// @param day from which its pairs [expire][#setExpiry], or null for that of the load's commit
  public Receipt stage(
      String load,
      byte[] csv,
      Duration timeout,
      Set<? extends Waiver> options,
      @Nullable LocalDate day) {
    var query = queryWith(day).add("load=" + encode(load));
    return batch(query, csv, timeout, options, UUID.randomUUID().toString());
  }

  public LoadSize measure(String load) {
    return get("/v1/loads/" + encode(load), LoadSize.class);
  }

  /// Makes each segment that the load names hold exactly the load's households. A load that does
  /// not [fit][LoadSize#fits] is refused as `TOO_LARGE`, and one with under two thirds of 10,000 or
  /// more [present pairs][LoadSize#pairsBefore] as `CONFLICT`. Either stays open.
  ///
  /// @return the first snapshot with the new segments
  public long commit(String load) {
    return commit(load, false);
  }

  /// @param allowShrink says that the load is whole, however few of the pairs it leaves
  public long commit(String load, boolean allowShrink) {
    return commitLoad(load, allowShrink).snapshot();
  }

  /// As [#commit(String, boolean)], with what the commit replaced.
  public CommitReceipt commitLoad(String load, boolean allowShrink) {
    String path =
        "/v1/loads/" + encode(load) + "/commit" + (allowShrink ? "?allow_shrink=true" : "");
    return change("POST", path, Map.of(), CommitReceipt.class);
  }

  public void abandon(String load) {
    change("DELETE", "/v1/loads/" + encode(load), null, Latest.class);
  }

  /// Removes every pair of some segments, or refuses as `TOO_LARGE` if they hold too many. It
  /// deletes nothing, and refuses as `CONFLICT`, if an ID or prefix matches no segment that the
  /// cluster ever had.
  ///
  /// @return the first snapshot without them
  public long deleteSegments(Selection segments) {
    return deleteSegments(segments, false);
  }

  /// @param allowUnknown says to pass over IDs and prefixes that match nothing
  public long deleteSegments(Selection segments, boolean allowUnknown) {
    String path = "/v1/deletions?known_only=" + !allowUnknown;
    return change("POST", path, segments, Latest.class).snapshot();
  }

  /// Another name for [#deleteSegments(Selection)].
  public long deleteKnownSegments(Selection segments) {
    return deleteSegments(segments);
  }

  /// Gives segments the pairs that they had at a snapshot, less the households erased since. It
  /// refuses as `SNAPSHOT_EXPIRED` if that can no longer be pinned, and otherwise as
  /// [#deleteSegments(Selection)] does.
  public RevertReceipt revert(long snapshot, Selection segments) {
    return revert(snapshot, segments, false);
  }

  /// @param allowUnknown says to pass over IDs and prefixes that match nothing
  public RevertReceipt revert(long snapshot, Selection segments, boolean allowUnknown) {
    ObjectNode body = Json.MAPPER.valueToTree(segments);
    byte[] json = WireForm.write(body.put("snapshot", snapshot));
    var call =
        new Call(
            "POST", "/v1/reverts?known_only=" + !allowUnknown, Call.JSON, json, REVERT_TIMEOUT);
    return WireForm.read(failover.change(call.withRandomKey(), true), RevertReceipt.class);
  }

  public PinPeriod pinPeriod() {
    return get("/v1/pin-period", PinPeriod.class);
  }

  /// Lets snapshots be pinned for 60 to 604,800 seconds. Purges wait as long.
  ///
  /// @return the snapshot that the change made
  public long setPinSeconds(int seconds) {
    return change("POST", "/v1/pin-period", Map.of("pin_seconds", seconds), Latest.class)
        .snapshot();
  }

  /// Takes up to 100,000 households out of every later snapshot for good, and then off the disks.
  /// It refuses an ID that a tool seems to have changed, and erases a digest or UUID in either
  /// case.
  public Erasure erase(List<String> households) {
    return erase(households, Set.of());
  }

  /// @param options say that IDs which look like a mistake are meant
  public Erasure erase(List<String> households, Set<BatchOption> options) {
    String query = with(options, new StringJoiner("&", "?", "").setEmptyValue(""));
    return change("POST", "/v1/erasures" + query, Map.of("households", households), Erasure.class);
  }

  /// Repeats an erasure that the shards were too slow to count. The answer counts the pairs from
  /// before the first, for as long as that snapshot can be pinned.
  public Erasure eraseAgain(String erasure, List<String> households, Set<BatchOption> options) {
    String query = with(options, new StringJoiner("&", "?", "").setEmptyValue(""));
    var body = new TreeMap<>(Map.of("households", households, "repeats", erasure));
    return change("POST", "/v1/erasures" + query, body, Erasure.class);
  }

  /// Whether no disk of the cluster holds the pairs of this erasure, or of an earlier one.
  public boolean isPurged(String erasure) {
    return erasureStatus(erasure).purged();
  }

  /// The same, and which places of backups have those erasures.
  public ErasureStatus erasureStatus(String erasure) {
    return get("/v1/erasures/" + encode(erasure), ErasureStatus.class);
  }

  /// Makes pairs count for 1 to 180 days in the segments under a prefix, or ends that rule with 0.
  /// Present pairs that have no day are dated today. A 1,001st rule is refused as `CONFLICT`.
  ///
  /// @return the first snapshot under the new rules
  public long setExpiry(String prefix, int days) {
    return change("POST", "/v1/expiry", new ExpiryRule(prefix, days), Latest.class).snapshot();
  }

  /// Lets expiry go on after the cluster's date has jumped, so that what is due by then is removed
  /// for good. It is refused as `CONFLICT` unless most voters' clocks show this date.
  ///
  /// @param today in UTC
  public void confirmDate(LocalDate today) {
    post("/v1/expiry/date", Map.of("date", today.toString()), byte[].class);
  }

  public List<ExpiryRule> expiryRules() {
    return get("/v1/expiry", Rules.class).rules();
  }

  /// The cluster's lengths of digest or UUID, and the case of each.
  public DigestSettings digests() {
    return get("/v1/digests", DigestSettings.class);
  }

  /// Allows digests of a length, and sets their case to `LOWER`, `UPPER` or `AS_WRITTEN`.
  ///
  /// @param force whether to change a case that is in use, which is otherwise refused as `CONFLICT`
  public void setDigestCase(int length, DigestCase letterCase, boolean force) {
    var body = Map.of("length", length, "case", letterCase, "force", force);
    change("POST", "/v1/digests", body, DigestSettings.Length.class);
  }

  /// Sets the form to which digests of a length are converted.
  ///
  /// @param length in hexadecimal digits: 32, 40, 64 or 128
  /// @param force whether to go on though digests may be stored in another form, which is otherwise
  ///   refused as `CONFLICT`
  public void setDigestForm(int length, DigestForm form, boolean force) {
    var body = Map.of("length", length, "form", form, "force", force);
    change("POST", "/v1/digests", body, FormSetting.class);
  }

  /// Issues a token, and returns its secret, which cannot be had again.
  public String createToken(TokenRequest request) {
    // The secret follows from the key, of which the catalog stores a 128-bit hash.
    String key = UUID.randomUUID() + "-" + UUID.randomUUID();
    var call = new Call("POST", "/v1/tokens", Call.JSON, WireForm.write(request), USUAL_TIMEOUT);
    return Objects.requireNonNull(
        WireForm.read(failover.change(call.withKey(key), false), IssuedToken.class).token());
  }

  /// The issued tokens that have not expired, without their secrets.
  public List<IssuedToken> tokens() {
    return get("/v1/tokens", Tokens.class).tokens();
  }

  public void revokeToken(String name) {
    delete("/v1/tokens/" + encode(name));
  }

  /// Has every gateway accept an issuer's JWTs as tokens, in place of any earlier setting.
  public void setSignOn(SignOnSettings settings) {
    post("/v1/sign-on", settings, byte[].class);
  }

  /// Refuses as `NOT_FOUND` if sign-on is off.
  public SignOnSettings signOn() {
    return get("/v1/sign-on", SignOnSettings.class);
  }

  /// Every gateway refuses JWTs within a second.
  public void endSignOn() {
    delete("/v1/sign-on");
  }

  private <T> T change(String method, String path, @Nullable Object body, Class<T> type) {
    byte[] json = body == null ? new byte[0] : WireForm.write(body);
    var call = new Call(method, path, Call.JSON, json, CHANGE_TIMEOUT);
    return WireForm.read(failover.change(call.withRandomKey(), true), type);
  }

  /// Founds a new cluster. Refuses as `CONFLICT` if the catalog or a node has a history already.
  ///
  /// @param key names this order, so that a later call can repeat it
  public void init(Duration timeout, String key) {
    // A blank catalog gives no fence.
    failover.repeatable(Call.bodiless("POST", "/v1/init", timeout).withKey(key));
  }

  /// Moves the cluster to the formats of the release that its nodes run, for good, and returns
  /// their level. Refuses as `CONFLICT`, naming the nodes that are on an older one.
  public int upgrade() {
    return post("/v1/upgrade", Map.of(), Upgraded.class).level();
  }

  public Voters voters() {
    return get("/v1/voters", Voters.class);
  }

  /// Begins to give a running node a vote. [#voters] tells when that is done. This and the next two
  /// refuse as `CONFLICT` if the change would risk the catalog's quorum.
  public void addVoter(String node) {
    post("/v1/voters", Map.of("add", node), Latest.class);
  }

  public void removeVoter(String node) {
    post("/v1/voters", Map.of("remove", node), Latest.class);
  }

  /// Begins to give the vote of `old`, which may be dead, to a running node.
  public void replaceVoter(String old, String successor) {
    post("/v1/voters", new TreeMap<>(Map.of("add", successor, "remove", old)), Latest.class);
  }

  /// Begins to change the number of shard groups, unless that is under way or done. `GET
  /// /v1/status` tells how far it has come.
  public void regroup(int groups) {
    post("/v1/regrouping", Map.of("groups", groups), Latest.class);
  }

  /// Undoes the latest regrouping. Refuses as `CONFLICT` if that has ended.
  public void cancelRegrouping() {
    delete("/v1/regrouping");
  }

  /// Drops a drained node that has no vote from the cluster, for good.
  public void forget(String node) {
    delete("/v1/nodes/" + encode(node));
  }

  /// The same, but a name that is no member's is taken too, and no node can then join under it.
  public void forgetUnjoined(String node) {
    delete("/v1/nodes/" + encode(node) + "?unjoined=true");
  }

  /// A snapshot that holds every batch acknowledged so far.
  public long snapshot() {
    return snapshot(USUAL_TIMEOUT);
  }

  public long snapshot(Duration timeout) {
    byte[] answer = failover.repeatable(Call.bodiless("GET", "/v1/snapshot", timeout));
    return WireForm.read(answer, Latest.class).snapshot();
  }

  /// The newest snapshot at that time. It is refused unless that can still be pinned.
  public long snapshotAt(Instant time) {
    return get("/v1/history/snapshot?at=" + encode(time.toString()), Latest.class).snapshot();
  }

  /// Changes that took effect: all for an operator, and for others their own token's.
  public HistoryPage history(HistoryRequest request) {
    return WireForm.read(historyJson(request), HistoryPage.class);
  }

  /// The same, exactly as the gateway sent it.
  public byte[] historyJson(HistoryRequest request) {
    return get(
        "/v1/history?prefix="
            + encode(request.prefix())
            + parameter("limit", request.limit())
            + parameter("since", request.since())
            + parameter("after", request.after()),
        byte[].class);
  }

  /// The `limit` largest segments whose ID starts with `prefix`.
  public SegmentList segments(String prefix, int limit) {
    return segments(new SearchRequest(prefix, "", limit));
  }

  public SegmentList segments(SearchRequest request) {
    return WireForm.read(segmentsJson(request), SegmentList.class);
  }

  /// The answer to a search, exactly as the gateway sent it.
  public byte[] segmentsJson(SearchRequest request) {
    Likeness like = request.like();
    return get(
        "/v1/segments?prefix="
            + encode(request.prefix())
            + (like == null
                ? ""
                : parameter("like", like.seed().allOf().get(0))
                    + parameter("min_index", like.minIndex())
                    + parameter("min_overlap", like.minOverlap()))
            + parameter("limit", request.limit())
            + parameter("words", request.words().isEmpty() ? null : request.words())
            + parameter("after", request.after())
            + parameter("snapshot", request.snapshot())
            + parameter("cluster", request.cluster()),
        byte[].class);
  }

  record Known(boolean known) {}

  /// Whether a segment has ever had this ID, even if it has no pairs now.
  public boolean hasHadSegment(String id) {
    return get("/v1/segment-ids?id=" + encode(id), Known.class).known();
  }

  private static String parameter(String name, @Nullable Object value) {
    return value == null ? "" : "&" + name + "=" + encode(value.toString());
  }

  /// Sets names and prices, all or none, from CSV of up to 100,000 rows with the column `segment`
  /// and one or both of `name` and `cpm`. An empty cell clears a value. A refusal lists the [bad
  /// rows][reach.base.Refusal#badRows].
  public DetailReceipt describe(byte[] csv) {
    return describe(csv, UUID.randomUUID().toString());
  }

  /// @param key names this change, so that a later call or another process can repeat it safely
  public DetailReceipt describe(byte[] csv, String key) {
    var call = new Call("POST", "/v1/details", Call.CSV, csv, CHANGE_TIMEOUT);
    return WireForm.read(failover.change(call.withKey(key), true), DetailReceipt.class);
  }

  /// Reads any JSON endpoint. `type` may be a record, `JsonNode`, or `byte[]` for the raw answer.
  public <T> T get(String path, Class<T> type) {
    return WireForm.read(failover.repeatable(Call.bodiless("GET", path, USUAL_TIMEOUT)), type);
  }

  /// Posts `body` as JSON to one gateway at a time. `type` is as in [#get].
  public <T> T post(String path, Object body, Class<T> type) {
    var call = new Call("POST", path, Call.JSON, WireForm.write(body), USUAL_TIMEOUT);
    return WireForm.read(failover.change(call.withRandomKey(), false), type);
  }

  /// Posts a request that asks how some work stands, and so may be sent many times.
  public <T> T poll(String path, Object body, Class<T> type, Duration timeout) {
    var call = new Call("POST", path, Call.JSON, WireForm.write(body), timeout);
    return WireForm.read(failover.repeatable(call), type);
  }

  /// Deletes a resource through one gateway at a time.
  public void delete(String path) {
    failover.change(Call.bodiless("DELETE", path, USUAL_TIMEOUT).withRandomKey(), false);
  }

  /// How many 429 and 503 responses this client has had, whether or not a retry then succeeded.
  public long refusalsSeen() {
    return failover.refusalsSeen();
  }

  /// How long this client's saved batches have waited, all told, for the shards to apply earlier
  /// ones. While it grows, more batches in flight gain nothing.
  public Duration heldBack() {
    return failover.heldBack();
  }

  /// Escapes text for use as one part of a path or as a query value.
  public static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private byte[] ask(String path, Object question, When when) {
    Duration timeout = Duration.ofMillis(Math.max(0, when.timeoutMs())).plus(GRACE);
    return failover.repeatable(
        new Call("POST", path, Call.JSON, WireForm.write(QuestionJson.of(question)), timeout));
  }

  /// Abandons any calls in flight.
  @Override
  public void close() {
    failover.close();
  }
}
