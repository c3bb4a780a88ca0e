package reach.gateway;

import static io.javalin.http.HandlerType.DELETE;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.gateway.http.Access.Right.BACK_UP;
import static reach.gateway.http.Access.Right.BASICS;
import static reach.gateway.http.Access.Right.ERASE;
import static reach.gateway.http.Access.Right.METRICS;
import static reach.gateway.http.Access.Right.OPERATE;
import static reach.gateway.http.Access.Right.OWN;
import static reach.gateway.http.Access.Right.PLAN;
import static reach.gateway.http.Access.Right.PRODUCE;
import static reach.gateway.http.Access.Right.READ;
import static reach.gateway.http.Access.Right.SEARCH;
import static reach.gateway.http.Access.Right.STATUS;

import io.javalin.Javalin;
import io.javalin.util.JavalinBindException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import reach.admission.AdmissionQueue;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Credentials;
import reach.cluster.FoundingToken;
import reach.cluster.IssuedSecrets;
import reach.cluster.NodeConfig;
import reach.gateway.admin.ActivityMeters;
import reach.gateway.admin.BackupRoutes;
import reach.gateway.admin.ControlRoutes;
import reach.gateway.admin.DigestRoutes;
import reach.gateway.admin.FeedRoutes;
import reach.gateway.admin.HistoryRoutes;
import reach.gateway.admin.PinRoutes;
import reach.gateway.admin.SignOnRoutes;
import reach.gateway.admin.TokenRoutes;
import reach.gateway.batch.DetailRoute;
import reach.gateway.batch.Ingest;
import reach.gateway.change.ChangeIds;
import reach.gateway.change.LargeChanges;
import reach.gateway.change.RemovalRoom;
import reach.gateway.http.Access;
import reach.gateway.http.AccessLog;
import reach.gateway.http.Backend;
import reach.gateway.http.ClusterName;
import reach.gateway.http.Exchange;
import reach.gateway.http.JettySettings;
import reach.gateway.http.Problem;
import reach.gateway.http.Queues;
import reach.gateway.http.Reply;
import reach.gateway.http.Router;
import reach.gateway.query.QueryRoutes;
import reach.gateway.query.SegmentIdRoute;
import reach.gateway.removal.DeletionRoute;
import reach.gateway.removal.ErasureRoutes;
import reach.gateway.removal.ExpiryRoutes;
import reach.gateway.replace.LoadRoutes;
import reach.gateway.replace.RevertRoute;
import reach.gateway.signon.IssuerWatch;
import reach.gateway.signon.Subjects;
import reach.manifest.client.Authenticator;
import reach.names.Dictionary;
import reach.plan.Names;
import reach.runtime.Timing;

/// A running HTTP server, and the table of its routes.
public final class Gateway implements AutoCloseable {
  private static final Pattern SERIES_OF_A_TOKEN = Pattern.compile("(?m)^.*[{,]token=\".*\n");
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final NodeConfig config;
  private final Backend backend;
  private final PrometheusMeterRegistry meters;
  private final Queues queues;
  private final IssuerWatch issuer;
  private final Access access;
  private final AccessLog log;
  private final ActivityMeters activity;
  private final GracefulHandler requests = new GracefulHandler();
  private final Javalin server;

  Gateway(NodeConfig config, Backend backend, PrometheusMeterRegistry meters, Queues queues)
      throws IOException {
    this.config = config;
    this.backend = backend;
    this.meters = meters;
    this.queues = queues;
    issuer = new IssuerWatch(backend.manifest());
    access =
        new Access(
            FoundingToken.read(config.secrets()),
            IssuedSecrets.read(config.secrets()),
            new Authenticator(backend.manifest()),
            new Subjects(backend.manifest(), issuer));
    SSLContext tls = config.https() ? Credentials.forHttps(config.secrets()).serverContext() : null;
    Reply description = description();
    activity = new ActivityMeters(backend.manifest(), meters);
    queues.report(meters);
    Gauge.builder("reach.names", backend.dictionary().names(), Names::size).register(meters);
    Gauge.builder("reach.names.bytes", backend.dictionary(), Dictionary::bytesUsed)
        .register(meters);
    log = new AccessLog(config.data().resolve("access"));
    server =
        Javalin.create(
            javalin -> {
              JettySettings.configure(
                  javalin,
                  config,
                  tls,
                  log.forJetty(),
                  requests,
                  () -> backend.manifest().layout().view().signOn());
              addRoutes(new Router(javalin.routes, access, queues, backend, meters), description);
            });
    try {
      server.start();
    } catch (JavalinBindException e) {
      log.close();
      throw new IOException(
          "cannot listen on %s port %d: it is in use or not allowed"
              .formatted(config.bind(), config.self().port()),
          e);
    }
    JettySettings.open(server.jettyServer().server());
    issuer.start();
  }

  /// Listens at once, without waiting for any other node.
  public static Gateway start(NodeConfig config, Backend backend, PrometheusMeterRegistry meters)
      throws IOException {
    return new Gateway(config, backend, meters, Queues.forHeap(Runtime.getRuntime().maxMemory()));
  }

  public int port() {
    return server.port();
  }

  /// Stops listening, and waits a while for the requests in progress to end. A connection that is
  /// open may bring one more. Any client or proxy tries another gateway when it cannot connect,
  /// while a 503 would reach the user.
  public void finishRequests(Duration limit) {
    Deadline deadline = Deadline.after(limit);
    // Browsers and proxies open connections that they may never use.
    Deadline firstBytes = deadline.atMost(Timing.ATTEMPT_TIMEOUT);
    for (Connector connector : requests.getServer().getConnectors()) {
      var _ = connector.shutdown();
    }
    do {
      LockSupport.parkNanos(Timing.URGENT_PERIOD.toNanos());
    } while ((JettySettings.awaitsRequest(requests.getServer(), !firstBytes.passed())
            || requests.getCurrentRequestCount() > 0)
        && !deadline.passed());
  }

  @Override
  public void close() {
    server.stop();
    issuer.close();
    log.close();
  }

  Access access() {
    return access;
  }

  Javalin server() {
    return server;
  }

  private void addRoutes(Router router, Reply description) {
    router.open("/healthz", () -> Reply.ok(Map.of("status", "alive")));
    router.open("/readyz", this::readiness);
    router.open("/openapi.json", () -> description);

    var cluster = new ClusterName(backend.history(), backend.manifest());
    var large = new LargeChanges(backend);
    var removals = new RemovalRoom(backend, large.room());
    router.add(
        POST,
        "/v1/batches",
        PRODUCE,
        queues.batches(),
        new Ingest(config, backend, cluster, queues.heldBatches(), removals, meters)::accept);

    var loads = new LoadRoutes(backend, config.sharding(), large, ChangeIds.ofLoads(cluster));
    router.add(POST, "/v1/loads", PRODUCE, queues.control(), loads::open);
    router.add(GET, "/v1/loads/{id}", PRODUCE, queues.control(), loads::measure);
    router.add(POST, "/v1/loads/{id}/commit", PRODUCE, queues.control(), loads::commit);
    router.add(DELETE, "/v1/loads/{id}", PRODUCE, queues.control(), loads::abandon);
    var deletions = new DeletionRoute(backend, config.sharding(), large);
    router.add(POST, "/v1/deletions", OWN, queues.batches(), deletions::delete);
    var reverts = new RevertRoute(backend, config.sharding(), large, queues.heldBatches());
    router.add(POST, "/v1/reverts", OWN, queues.batches(), reverts::revert);
    var details = new DetailRoute(backend, config.sharding());
    router.add(POST, "/v1/details", PRODUCE, queues.batches(), details::describe);
    var erasures =
        new ErasureRoutes(backend, removals, config.sharding(), ChangeIds.ofErasures(cluster));
    router.add(POST, "/v1/erasures", ERASE, queues.batches(), erasures::erase);
    router.add(GET, "/v1/erasures/{id}", ERASE, queues.control(), erasures::status);

    var queries = new QueryRoutes(backend.queries(), cluster);
    router.add(POST, "/v1/plans", PLAN, queues::forQuery, queries::plan);
    router.add(POST, "/v1/reach", PLAN, queues::forQuery, queries::reach);
    router.add(GET, "/v1/segments", SEARCH, queues.searches(), queries::search);
    router.add(
        GET, "/v1/segment-ids", SEARCH, queues.searches(), new SegmentIdRoute(backend)::find);

    var control = new ControlRoutes(backend, cluster);
    AdmissionQueue queue = queues.control();
    var history = new HistoryRoutes(backend.manifest());
    router.add(GET, "/v1/snapshot", BASICS, queue, history::snapshot);
    router.add(GET, "/v1/history", BASICS, queue, history::list);
    router.add(GET, "/v1/history/snapshot", READ, queue, history::snapshotAt);
    router.add(GET, "/v1/fence", BASICS, queue, control::fence);
    router.add(GET, "/v1/sketch-specs/current", READ, queue, control::currentSpec);
    router.add(POST, Router.INIT, OPERATE, queue, control::init);
    router.add(POST, "/v1/sketch-specs", OPERATE, queue, control::changeSpec);
    router.add(POST, "/v1/upgrade", OPERATE, queue, control::upgrade);
    router.add(GET, "/v1/status", STATUS, queue, control::status);
    var tokens = new TokenRoutes(backend);
    router.add(GET, "/v1/tokens", OPERATE, queue, tokens::list);
    router.add(POST, "/v1/tokens", OPERATE, queue, tokens::issue);
    router.add(DELETE, "/v1/tokens/{name}", OPERATE, queue, tokens::revoke);
    var signOn = new SignOnRoutes(backend);
    router.open("/sign-in.json", signOn::signIn);
    router.add(GET, "/v1/sign-on", OPERATE, queue, signOn::show);
    router.add(POST, "/v1/sign-on", OPERATE, queue, signOn::set);
    router.add(DELETE, "/v1/sign-on", OPERATE, queue, signOn::end);
    router.add(POST, "/v1/nodes/{name}/drain", OPERATE, queue, control::drain);
    router.add(DELETE, "/v1/nodes/{name}/drain", OPERATE, queue, control::undrain);
    router.add(DELETE, "/v1/nodes/{name}", OPERATE, queue, control::forget);
    router.add(GET, "/v1/voters", READ, queue, control::voters);
    router.add(POST, "/v1/voters", OPERATE, queue, control::changeVoters);
    router.add(POST, "/v1/regrouping", OPERATE, queue, control::regroup);
    router.add(DELETE, "/v1/regrouping", OPERATE, queue, control::cancelRegrouping);
    var digests = new DigestRoutes(backend);
    router.add(GET, "/v1/digests", BASICS, queue, digests::show);
    router.add(POST, "/v1/digests", OPERATE, queue, digests::set);
    var expiry = new ExpiryRoutes(backend, config.sharding(), large.room());
    router.add(GET, "/v1/expiry", OPERATE, queue, expiry::list);
    router.add(POST, "/v1/expiry", OPERATE, queue, expiry::set);
    router.add(POST, "/v1/expiry/date", OPERATE, queue, expiry::confirmDate);

    var feeds = new FeedRoutes(backend);
    router.add(GET, "/v1/feeds/{name}", PRODUCE, queue, feeds::show);
    router.add(POST, "/v1/feeds/{name}", PRODUCE, queue, feeds::note);
    var pins = new PinRoutes(backend, config);
    router.add(GET, "/v1/pin-period", READ, queue, pins::show);
    router.add(POST, "/v1/pin-period", OPERATE, queue, pins::set);
    var backups = new BackupRoutes(backend.backups(), backend.manifest());
    router.add(POST, "/v1/backups", BACK_UP, queue, backups::backUp);
    router.add(POST, "/v1/restores", OPERATE, queue, backups::restore);
    router.add(GET, "/metrics", METRICS, queue, this::metrics);
  }

  private Reply readiness() {
    Optional<String> obstacle = backend.obstacle().get();
    if (obstacle.isPresent()) {
      return Problem.of(new Refusal(Reason.CONFLICT, obstacle.get())).toReply();
    }
    return backend
        .unready()
        .get()
        .map(cause -> Problem.of(new Refusal(Reason.UNAVAILABLE, cause)).toReply())
        .orElseGet(() -> Reply.ok(Map.of("status", "ready")));
  }

  /// Teams get no series that names a token, since those tell of other teams.
  private Reply metrics(Exchange exchange) {
    activity.refresh();
    String text = meters.scrape();
    if (exchange.caller().isTeam()) {
      text = SERIES_OF_A_TOKEN.matcher(text).replaceAll("");
    }
    return Reply.of(200, PROMETHEUS_TEXT, text.getBytes(UTF_8));
  }

  private static Reply description() throws IOException {
    try (InputStream in = Gateway.class.getResourceAsStream("/openapi.json")) {
      return Reply.of(200, Reply.JSON, Objects.requireNonNull(in).readAllBytes());
    }
  }
}
