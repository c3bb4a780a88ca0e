package reach.gateway;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.JsonBody.Fields;
import reach.gateway.JsonBody.Shape;
import reach.gateway.JsonBody.Text;
import reach.gateway.JsonBody.Whole;
import reach.manifest.Administration;
import reach.manifest.ManifestClient;
import reach.manifest.ManifestReader;
import reach.manifest.Token;
import reach.sketch.SketchSpec;

/// Serves the endpoints that the catalog answers: snapshots, specs, tokens and nodes.
record ControlRoutes(ManifestClient manifest) {
  private static final Shape SETTING = new Whole(0, Integer.MAX_VALUE);

  static final Fields SPEC =
      new Fields(
          Map.of(
              "seed", new Whole(Long.MIN_VALUE, Long.MAX_VALUE),
              "covered_households", SETTING,
              "degree_cap", SETTING,
              "sketch_pairs", SETTING));
  static final Fields TOKEN = new Fields(Map.of("name", new Text(), "role", new Text()));

  record CurrentSpec(
      int spec,
      long sinceSnapshot,
      long seed,
      int coveredHouseholds,
      int degreeCap,
      int sketchPairs,
      int solver) {}

  record ListedToken(String name, String role) {}

  record IssuedToken(String name, String role, String token) {}

  Reply snapshot(Exchange exchange) {
    return Reply.ok(Map.of("snapshot", exchange.solve(When.NOW, manifest::head).snapshot()));
  }

  Reply currentSpec(Exchange exchange) {
    ManifestReader.Head head = exchange.solve(When.NOW, manifest::head);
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
  Reply changeSpec(Exchange exchange) throws IOException {
    JsonBody body = exchange.readJson(SPEC);
    UnaryOperator<SketchSpec> change =
        current ->
            new SketchSpec(
                body.whole("seed", current.seed()),
                (int) body.whole("covered_households", current.coveredHouseholds()),
                (int) body.whole("degree_cap", current.degreeCap()),
                (int) body.whole("sketch_pairs", current.sketchPairs()),
                SketchSpec.SOLVER_VERSION);
    return Reply.json(
        202, Map.of("spec", administration().changeSpec(change, exchange.deadline()).number()));
  }

  Reply tokens(Exchange exchange) {
    List<ListedToken> tokens =
        exchange.solve(When.NOW, administration()::tokens).stream()
            .map(token -> new ListedToken(token.name(), token.role().label()))
            .sorted(Comparator.comparing(ListedToken::name))
            .toList();
    return Reply.ok(Map.of("tokens", tokens));
  }

  Reply issueToken(Exchange exchange) throws IOException {
    JsonBody body = exchange.readJson(TOKEN);
    String name = body.text("name");
    String role = body.text("role");
    Token.Role known =
        Arrays.stream(Token.Role.values())
            .filter(candidate -> candidate.label().equals(role))
            .findAny()
            .orElseThrow(
                () -> new Refusal(Reason.MALFORMED, "role must be planner, producer or operator"));
    Deadline deadline = exchange.deadline();
    String secret =
        administration().createToken(name, known, () -> exchange.checkToken(deadline), deadline);
    return Reply.json(201, new IssuedToken(name, role, secret));
  }

  Reply revokeToken(Exchange exchange) {
    String name = exchange.context().pathParam("name");
    administration().revokeToken(name, exchange.deadline());
    return Reply.ok(Map.of("revoked", name));
  }

  Reply drain(Exchange exchange) {
    String name = exchange.context().pathParam("name");
    administration().drain(name, exchange.deadline());
    return Reply.json(202, Map.of("draining", name));
  }

  Reply undrain(Exchange exchange) {
    String name = exchange.context().pathParam("name");
    administration().undrain(name, exchange.deadline());
    return Reply.ok(Map.of("undrained", name));
  }

  Reply status(Exchange exchange) {
    return Reply.ok(administration().status(exchange.deadline()));
  }

  private Administration administration() {
    return new Administration(manifest);
  }
}
