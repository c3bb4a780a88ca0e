package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.backup.JobStatus;
import reach.backup.Order;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.change.Change;
import reach.change.Days;
import reach.change.SliceFormat;
import reach.cluster.Authority;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.expiry.DateVote;
import reach.expiry.Dating;
import reach.expiry.ExpiryClient;
import reach.expiry.Sweeper;
import reach.gateway.http.Backend;
import reach.gateway.http.Queues;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.Verdict;
import reach.manifest.client.DiskRoom;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.names.Dictionary;
import reach.names.MemoryCatalog;
import reach.plan.SizeQuery;
import reach.question.Question;
import reach.question.Tally;
import reach.rpc.LocalNetwork;
import reach.rpc.Transport;
import reach.runtime.Hedgers;
import reach.runtime.Host;
import reach.runtime.Versioned;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.solver.CatchUp;
import reach.solver.Gather;
import reach.solver.PastReader;
import reach.solver.Queries;
import tools.jackson.databind.JsonNode;

/// A real gateway, dictionary and manifest, over a solver and a log that only record what they get.
/// Every answer that passes through [#send] is checked against the OpenAPI description.
public final class TestGateway implements AutoCloseable, Queries {
  static final String TOKEN = "founding-token";
  static final int HEAP_BYTES = 256 << 20;

  final AtomicInteger marks = new AtomicInteger();
  final MemoryCatalog catalog;
  final Backend backend;
  final ManifestMachine machine;
  final Transport transport;
  final Dictionary dictionary;
  final Queues queues;
  Gateway gateway;
  private final Start start;
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  final AtomicBoolean ready = new AtomicBoolean(true);
  final List<Object> asked = new CopyOnWriteArrayList<>();
  final List<BlockParts> blocks = new CopyOnWriteArrayList<>();
  final List<ChangeRequest> requests = new CopyOnWriteArrayList<>();
  volatile Optional<String> obstacle = Optional.empty();
  volatile Optional<String> history = Optional.of("first");
  final List<Deadline> deadlines = new CopyOnWriteArrayList<>();
  volatile Duration leftToAppend = Duration.ZERO;
  volatile long segmentSize = 1;
  volatile ToLongFunction<String> dueIn = _ -> segmentSize;

  /// The date that most voters' clocks show.
  volatile LocalDate today = LocalDate.of(2027, 1, 10);

  volatile int ownClockAheadDays;
  volatile boolean votersDatesDiffer;

  /// It makes a step only when a test runs it.
  Sweeper sweeper;

  private final Supplier<Sweeper> startSweeper;
  private final AtomicLong restedNanos = new AtomicLong();
  volatile Sweeper.Shards dueCounts = (question, _) -> due(question);

  volatile Runnable beforeErased = () -> {};
  volatile LongFunction<Set<Household>> knownAt = _ -> Set.of();
  volatile LongFunction<Stream<Household>> erasedAt = _ -> erased();
  volatile Function<Order, JobStatus> backups = _ -> new JobStatus("starting", null, null);
  volatile Gather.Caller shards =
      (_, _, _) -> CompletableFuture.failedFuture(new Refusal(Reason.UNAVAILABLE, "no shards"));
  volatile ObjLongConsumer<BlockParts> onCommit = (_, _) -> {};
  volatile Runnable beforeCommand = () -> {};
  volatile Runnable beforeSpecChange = () -> {};
  volatile Runnable beforeTokenIsAdded = () -> {};
  volatile Runnable beforeQueue = () -> {};
  volatile Runnable beforeAnswer = () -> {};
  volatile Supplier<CatchUp.Batches> largeBatches = () -> CatchUp.Batches.TAKE;
  volatile Runnable beforeAppend = () -> {};
  volatile BooleanSupplier lastSenderHasGone = () -> false;
  volatile Runnable beforeTotal = () -> {};
  final List<Command.Waiter> waiters = new CopyOnWriteArrayList<>();
  final RoaringBitmap empty = new RoaringBitmap();

  private final AtomicLong nonces = new AtomicLong();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Pair(String segment, Household household) {
    static Pair of(String segment, String household) {
      return new Pair(segment, Household.of(household));
    }
  }

  /// Leaves its authority's certificate in `dir`, as `ca.pem`.
  static TestGateway overHttps(Path dir) throws IOException {
    return new TestGateway(dir, Queues.forHeap(HEAP_BYTES), true);
  }

  TestGateway(Path dir) throws IOException {
    this(dir, Queues.forHeap(HEAP_BYTES), false);
  }

  TestGateway(Path dir, Queues queues, boolean https) throws IOException {
    this.queues = queues;
    if (Files.notExists(dir.resolve("ca.pem"))) {
      Authority.create("test").issue("n0", "127.0.0.1", dir);
    }
    Files.writeString(dir.resolve("token"), TOKEN + "\n");
    List<Member> members = new ArrayList<>();
    members.add(new Member("n0", List.of(Role.values()), "n0", "127.0.0.1", 0));
    for (int node = 1; node < 5; node++) {
      String name = "n" + node;
      members.add(new Member(name, List.of(Role.LOG, Role.SHARD), name, "127.0.0.1", 10 * node));
    }
    Member self = members.getFirst();
    var config =
        new NodeConfig(
            "test", self, members, new Sharding(6, 3), self.host(), https, dir, dir, 3600, 60);
    machine = new ManifestMachine(config);
    catalog =
        new MemoryCatalog(
            command -> {
              beforeCommand.run();
              switch (Versioned.read(command, Envelope.class).command()) {
                case Command.ActivateSpec _ -> beforeSpecChange.run();
                case Command.AddToken _ -> beforeTokenIsAdded.run();
                case Command.Queue queue -> {
                  waiters.addAll(queue.waiters());
                  beforeQueue.run();
                }
                default -> {}
              }
              return machine.apply(command);
            });
    transport = new LocalNetwork().join(self.rpc());
    dictionary = Dictionary.open(dir.resolve("names"), catalog);
    var manifest =
        new ManifestClient(
            config, catalog, Hedgers.over(transport), (_, _, _) -> marks.incrementAndGet());
    Host host = Host.of(config, transport, meters);
    var expiry =
        new ExpiryClient(
            manifest,
            host.scheduler(),
            () -> today.plusDays(ownClockAheadDays).atTime(12, 0).toInstant(ZoneOffset.UTC),
            _ -> {
              if (votersDatesDiffer) {
                throw new Refusal(Reason.UNAVAILABLE, DateVote.DIFFER + "no two agree");
              }
              return new DateVote.Reading(Days.of(today), Long.MAX_VALUE);
            });
    startSweeper =
        () ->
            new Sweeper(
                host,
                manifest,
                expiry,
                dictionary,
                this,
                (question, deadline) -> dueCounts.due(question, deadline),
                (parts, request, deadline) -> append(parts, request, () -> false, deadline),
                new DiskRoom(manifest, restedNanos::get));
    sweeper = startSweeper.get();
    backend =
        new Backend(
            this,
            new PastReader(
                manifest,
                (snapshot, deadline) -> new Gather(config.sharding(), shards, snapshot, deadline)),
            dictionary,
            this::append,
            new Dating(expiry, dictionary, config.sharding().groups()),
            (order, _) -> backups.apply(order),
            (_, deadline) -> manifest.backupPlaces(deadline),
            (_, _) -> {
              throw new Refusal(Reason.CONFLICT, "already founded");
            },
            manifest,
            () -> largeBatches.get(),
            () -> ready.get() ? Optional.empty() : Optional.of("catching up"),
            () -> obstacle,
            Optional::empty,
            () -> history);
    start = () -> new Gateway(config, backend, meters, queues);
    gateway = start.get();
  }

  private interface Start {
    Gateway get() throws IOException;
  }

  void found(int level) {
    var found = new Command.Found("first", SketchSpec.DEFAULT, level);
    var _ = machine.apply(Versioned.write(new Envelope(0, found)));
  }

  /// Later requests go to a new gateway of the same cluster.
  void switchGateway() throws IOException {
    gateway.close();
    gateway = start.get();
  }

  /// Later steps are made by a sweeper that knows nothing of the earlier ones.
  void switchSweeper() {
    sweeper = startSweeper.get();
  }

  /// Runs the sweeper once, and lets its rest pass for the disks' room.
  void sweep() {
    restedNanos.addAndGet(sweeper.run().toNanos());
  }

  /// One that runs beside the first, until the caller closes it.
  Gateway anotherGateway() throws IOException {
    return start.get();
  }

  public HttpRequest.Builder request(String path) {
    return anonymous(path).header("Authorization", "Bearer " + TOKEN);
  }

  HttpRequest.Builder anonymous(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.port() + path));
  }

  public HttpResponse<String> send(HttpRequest.Builder request) {
    try {
      HttpResponse<String> answer =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      Api.check(answer);
      return answer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  HttpResponse<String> get(String path) {
    return send(request(path));
  }

  public HttpResponse<String> post(String path, String json) {
    return send(request(path).POST(BodyPublishers.ofString(json)));
  }

  HttpRequest.Builder batch(BodyPublisher csv) {
    return request("/v1/batches").header("Content-Type", "text/csv").POST(csv);
  }

  HttpResponse<String> upload(String csv) {
    return send(batch(BodyPublishers.ofString(csv)));
  }

  /// Connects and sends exactly this text.
  public Socket raw(String text) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), gateway.port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  /// Starts a request that announces more of a body than it sends.
  Socket unfinished(String path, long announced, String start) throws IOException {
    return raw(
        "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(path, TOKEN, announced, start));
  }

  /// The records that reached the log, block by block and group by group.
  List<Change> changes() {
    List<Change> changes = new ArrayList<>();
    for (BlockParts block : blocks) {
      changes.addAll(SliceFormat.read(block.shared()));
      Arrays.stream(block.slices()).map(SliceFormat::read).forEach(changes::addAll);
    }
    return changes;
  }

  /// Every row that reached the log. A removal's segment has a minus sign before it.
  List<Pair> saved() {
    List<Pair> rows = new ArrayList<>();
    for (Change change : changes()) {
      if (change instanceof Change.Pairs pairs) {
        Households households = pairs.households();
        for (int i = 0; i < households.size(); i++) {
          var household = new Household(households.positions()[i], households.placements()[i]);
          for (int entry = pairs.starts()[i]; entry < pairs.starts()[i + 1]; entry++) {
            String sign = pairs.removes(entry) ? "-" : "";
            rows.add(new Pair(sign + dictionary.names().name(pairs.segment(entry)), household));
          }
        }
      }
    }
    return rows;
  }

  void assertNothingSaved() {
    assertThat(blocks).isEmpty();
    assertThat(catalog.namesLogged()).isZero();
  }

  public static JsonNode json(HttpResponse<String> answer, int status) {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(status);
    return Json.MAPPER.readTree(answer.body());
  }

  /// The detail of a problem document with this status.
  static String problem(HttpResponse<String> answer, int status) {
    JsonNode problem = json(answer, status);
    assertThat(answer.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    Api.validate(Api.DOCUMENT.at("/components/schemas/Problem"), answer.body());
    assertThat(problem.get("status").asInt()).isEqualTo(status);
    return problem.get("detail").asString();
  }

  @Override
  public PlanAnswer plan(PlanRequest request, String token, Deadline deadline) {
    record(request, deadline);
    return new PlanAnswer(
        7,
        100,
        99,
        101,
        false,
        List.of(new PlanAnswer.Pick("a", 100, 120)),
        new PlanAnswer.Effort(1, 2, 3, 4, 5, 6),
        request.compare() ? new PlanAnswer.Comparison(200, 90) : null);
  }

  @Override
  public ReachAnswer reach(ReachRequest request, String token, Deadline deadline) {
    record(request, deadline);
    return new ReachAnswer(7, 100, 100, 100, true);
  }

  @Override
  public SegmentList search(SearchRequest request, Scope scope, String token, Deadline deadline) {
    record(request, deadline);
    return new SegmentList(7, 1, List.of(new SegmentList.Entry("a", 120)));
  }

  /// Every segment has [#segmentSize] pairs, unless it is [#empty].
  @Override
  public Set<Household> known(List<Household> households, long snapshot, Deadline deadline) {
    return households.stream()
        .filter(knownAt.apply(snapshot)::contains)
        .collect(Collectors.toSet());
  }

  @Override
  public Set<Household> erased(List<Household> households, long snapshot, Deadline deadline) {
    beforeErased.run();
    return erasedAt.apply(snapshot).filter(households::contains).collect(Collectors.toSet());
  }

  /// The first segment holds every known household.
  @Override
  public Set<Household> held(
      List<Household> households, RoaringBitmap segments, long snapshot, Deadline deadline) {
    return segments.contains(0) ? withPairs(households, snapshot, deadline) : Set.of();
  }

  Stream<Household> erased() {
    return changes().stream()
        .flatMap(
            change ->
                change instanceof Change.Erase erase
                    ? erase.households().stream()
                    : Stream.empty());
  }

  @Override
  public SizeQuery.Total total(RoaringBitmap segments, Deadline deadline) {
    beforeTotal.run();
    RoaringBitmap present = RoaringBitmap.andNot(segments, empty);
    return new SizeQuery.Total(present, present.getLongCardinality() * segmentSize);
  }

  private Tally due(Question.Due question) {
    var tally = new Tally.Builder();
    for (int segment : question.segments()) {
      tally.add(
          segment,
          (int) (question.arc().rate() * dueIn.applyAsLong(dictionary.names().name(segment))));
    }
    return tally.build();
  }

  @Override
  public void close() {
    client.shutdownNow();
    gateway.close();
    dictionary.close();
  }

  private void record(Object question, Deadline deadline) {
    deadlines.add(deadline);
    asked.add(question);
    beforeAnswer.run();
  }

  private Saved append(
      BlockParts parts, ChangeRequest request, BooleanSupplier senderHasGone, Deadline deadline) {
    lastSenderHasGone = senderHasGone;
    leftToAppend = deadline.remaining();
    beforeAppend.run();
    deadline.check("the log");
    if (senderHasGone.getAsBoolean()) {
      throw new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
    }
    long first = backend.manifest().requireRoom(request, deadline);
    return first > 0 ? new Saved(first, true) : commit(parts, request);
  }

  private synchronized Saved commit(BlockParts parts, ChangeRequest request) {
    var id = new BlockId(machine.progress().timeMillis(), nonces.incrementAndGet());
    var commit =
        new Command.Commit(new Block(id, 0, 1, List.of("n0", "n1", "n2")), List.of(request));
    Outcome outcome =
        Versioned.read(machine.apply(Versioned.write(new Envelope(0, commit))), Outcome.class);
    if (outcome.verdicts().isEmpty()) {
      blocks.add(parts);
      requests.add(request);
      onCommit.accept(parts, outcome.number());
      return new Saved(outcome.number(), false);
    }
    Verdict verdict = outcome.verdicts().getFirst();
    if (verdict.refused() != null) {
      throw new Refusal(verdict.refused(), verdict.detail());
    }
    return new Saved(verdict.firstSnapshot(), true);
  }
}
