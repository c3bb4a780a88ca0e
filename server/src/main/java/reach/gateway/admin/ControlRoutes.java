package reach.gateway.admin;

import static reach.base.Checks.require;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import reach.api.RegroupingStatus;
import reach.api.Voters;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Scope;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.gateway.change.BatchOptions;
import reach.gateway.change.ChangeIds;
import reach.gateway.change.Idempotency;
import reach.gateway.http.Backend;
import reach.gateway.http.ClusterName;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Shape;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.JsonBody.Whole;
import reach.gateway.http.Reply;
import reach.log.Saved;
import reach.manifest.ClusterStatus;
import reach.manifest.ManifestReader;
import reach.manifest.client.Administration;
import reach.runtime.Timing;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;

/// Serves the endpoints that the catalog answers: snapshots, specs, tokens and nodes.
public record ControlRoutes(Backend backend, ClusterName cluster) {
  private static final String UNJOINED = "unjoined";

  /// A host's name and a port.
  private static final int MAX_NAME_CHARACTERS = 260;

  private static final Shape SETTING = new Whole(0, Integer.MAX_VALUE);

  public static final Fields SPEC =
      new Fields(
          Map.of(
              "seed", new Whole(Long.MIN_VALUE, Long.MAX_VALUE),
              "covered_households", SETTING,
              "degree_cap", SETTING,
              "sketch_pairs", SETTING));

  record CurrentSpec(
      int spec,
      long sinceSnapshot,
      long seed,
      int coveredHouseholds,
      int degreeCap,
      int sketchPairs,
      int solver) {}

  public static final Fields VOTER_CHANGE =
      new Fields(Map.of("add", new Text(), "remove", new Text()));

  public static final Fields REGROUPING =
      new Fields(Map.of("groups", new Whole(1, Sharding.MAX_SHARDS)));

  record Upgraded(long level, long snapshot) {}

  record FenceMark(long mark, String cluster) {}

  public Reply fence(Exchange exchange) {
    long mark = exchange.solve(When.NOW, backend.manifest()::fenceMark);
    return Reply.ok(new FenceMark(mark, cluster.get()));
  }

  public Reply currentSpec(Exchange exchange) {
    ManifestReader.Head head = exchange.solve(When.NOW, backend.manifest()::head);
    ManifestReader.ActiveSpec active = head.specAt(head.snapshot());
    SketchSpec spec = active.spec();
    return Reply.ok(
        new CurrentSpec(
            active.number(),
            active.sinceSnapshot(),
            spec.seed(),
            spec.coveredHouseholds(),
            spec.degreeCap(),
            spec.sketchPairs(),
            spec.solver()));
  }

  /// Settings that the request leaves out keep their current values.
  public Reply changeSpec(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(SPEC);
    UnaryOperator<SketchSpec> change =
        current ->
            new SketchSpec(
                body.whole("seed", current.seed()),
                (int) body.whole("covered_households", current.coveredHouseholds()),
                (int) body.whole("degree_cap", current.degreeCap()),
                (int) body.whole("sketch_pairs", current.sketchPairs()),
                current.solver());
    Administration admin = idempotency.administration();
    Saved spec =
        idempotency.settled(
            () -> new Saved(admin.changeSpec(change, exchange.deadline()).number(), false));
    return Idempotency.reply(spec, 202, Map.of("spec", spec.snapshot()));
  }

  public Reply init(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    backend
        .founding()
        .found(idempotency.keyOrUnique(), exchange.deadline().atMost(Timing.ATTEMPT_TIMEOUT));
    return Reply.ok(Map.of("founded", true));
  }

  public Reply upgrade(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    Administration admin = idempotency.administration();
    Saved level = idempotency.settled(() -> new Saved(admin.upgrade(exchange.deadline()), false));
    return Idempotency.reply(
        level,
        new Upgraded(
            level.snapshot(), idempotency.agreed(backend.manifest().progress().snapshot())));
  }

  public Reply voters(Exchange exchange) {
    VoterSet set = exchange.solve(When.NOW, administration()::voters);
    Member joining = set.joining();
    return Reply.ok(
        new Voters(
            set.seated().stream().map(Member::name).toList(),
            joining == null ? null : joining.name(),
            set.leaving()));
  }

  public Reply changeVoters(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(VOTER_CHANGE);
    String add = body.has("add") ? body.text("add") : null;
    String remove = body.has("remove") ? body.text("remove") : null;
    return changeMembers(
        idempotency, 202, admin -> admin.changeVoters(add, remove, exchange.deadline()));
  }

  public Reply regroup(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(REGROUPING);
    body.require("groups");
    int groups = (int) body.whole("groups", 0);
    return changeMembers(idempotency, 202, admin -> admin.regroup(groups, exchange.deadline()));
  }

  public Reply cancelRegrouping(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    return changeMembers(idempotency, 200, admin -> admin.cancelRegrouping(exchange.deadline()));
  }

  public Reply forget(Exchange exchange) throws IOException {
    String name = exchange.context().pathParam("name");
    var idempotency = new Idempotency(exchange, backend, UNJOINED);
    idempotency.skipBody();
    boolean unjoined = BatchOptions.isOn(UNJOINED, exchange);
    require(name.length() <= MAX_NAME_CHARACTERS, "no node can have so long a name");
    return changeMembers(
        idempotency, 200, admin -> admin.forget(name, unjoined, exchange.deadline()));
  }

  private Reply changeMembers(
      Idempotency idempotency, int status, Consumer<Administration> change) {
    Saved saved =
        idempotency.settled(
            () -> {
              change.accept(idempotency.administration());
              return new Saved(0, false);
            });
    return Idempotency.reply(
        saved,
        status,
        Map.of("snapshot", idempotency.agreed(backend.manifest().progress().snapshot())));
  }

  public Reply drain(Exchange exchange) throws IOException {
    return changeNamed(exchange, Administration::drain, 202, "draining");
  }

  public Reply undrain(Exchange exchange) throws IOException {
    return changeNamed(exchange, Administration::undrain, 200, "undrained");
  }

  private interface NamedChange {
    void make(Administration admin, String name, Deadline deadline);
  }

  /// Changes what the path names, and answers with that name in `field`.
  private Reply changeNamed(Exchange exchange, NamedChange change, int status, String field)
      throws IOException {
    String name = exchange.context().pathParam("name");
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    Saved saved =
        idempotency.settled(
            () -> {
              change.make(idempotency.administration(), name, exchange.deadline());
              return new Saved(0, false);
            });
    return Idempotency.reply(saved, status, Map.of(field, name));
  }

  public Reply status(Exchange exchange) {
    ClusterStatus status = administration().status(exchange.deadline());
    if (status.groups() == null) {
      status = status.withGroups(backend.manifest().layout().sets().serving().size(), null);
    }
    RegroupingStatus regrouping = status.regrouping();
    if (regrouping != null && regrouping.awaitedLoad() != null && exchange.caller().isOperator()) {
      String id = ChangeIds.ofLoads(cluster).idOf(regrouping.awaitedLoad());
      status =
          status.withWarnings(
              List.of(
                  "%s. If its sender has gone, abandon it: DELETE /v1/loads/%s"
                      .formatted(ClusterStatus.AWAITS_A_LOAD, id)));
    }
    if (!exchange.caller().scope().equals(Scope.ALL)) {
      status = status.forATeam();
    }
    Deadline briefly = exchange.deadline().atMost(Timing.QUICK_TIMEOUT);
    if (backend.manifest().lacksLogNodes()) {
      status =
          status.withWarnings(
              List.of(
                  "Changes are refused, as too few log nodes answer. Start, undrain or add log nodes, or drain those that are gone for good."));
    }
    return Reply.ok(status.withWarnings(backend.dating().expiry().warnings(briefly)));
  }

  private Administration administration() {
    return new Administration(backend.manifest());
  }
}
