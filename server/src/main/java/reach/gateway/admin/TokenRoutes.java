package reach.gateway.admin;

import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import reach.api.Bearer;
import reach.api.IssuedToken;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.IssuedSecrets;
import reach.gateway.change.Idempotency;
import reach.gateway.change.TurnTaking;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Ids;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.JsonBody.Whole;
import reach.gateway.http.Reply;
import reach.log.Saved;
import reach.manifest.IdempotencyKey;
import reach.manifest.Token;
import reach.manifest.client.Administration;

/// Serves `/v1/tokens`.
public record TokenRoutes(Backend backend) {
  public static final Fields TOKEN =
      new Fields(
          Map.of(
              "name", new Text(),
              "role", new Text(),
              "prefixes", new Ids(0),
              "expires_seconds", new Whole(60, 31_536_000)));

  public Reply list(Exchange exchange) {
    List<IssuedToken> tokens =
        exchange.solve(When.NOW, new Administration(backend.manifest())::tokens).stream()
            .filter(token -> !token.hasExpired())
            .map(token -> shown(token, null))
            .sorted(Comparator.comparing(IssuedToken::name))
            .toList();
    return Reply.ok(Map.of("tokens", tokens));
  }

  public Reply issue(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    Token wanted = tokenIn(idempotency.readJson(TOKEN));
    Deadline deadline = exchange.deadline();
    Administration admin = idempotency.administration();
    Runnable checkIssuer =
        () -> {
          exchange.checkToken(deadline);
          exchange.caller().requireToOutlast(wanted);
        };
    IdempotencyKey key = idempotency.request(null).key();
    if (key == null) {
      return Reply.json(201, shown(wanted, admin.createToken(wanted, checkIssuer, deadline)));
    }
    String authorization = String.valueOf(exchange.context().header("Authorization"));
    boolean issuerIsSafe =
        exchange.caller().bearer() != null
            && IssuedSecrets.isLasting(Bearer.tokenIn(authorization));
    var keyed = new KeyedSecret(authorization, issuerIsSafe, idempotency.keyOrUnique(), key);
    try {
      String secret = admin.createToken(wanted, keyed::at, checkIssuer, deadline);
      return Reply.json(201, shown(wanted, secret));
    } catch (Refusal refusal) {
      Saved first = idempotency.settle(refusal);
      // The key is kept with one more than the view that its first copy named.
      String secret = keyed.at(first.snapshot() - 1);
      return Idempotency.reply(first, 201, shown(admin.recallToken(secret), secret));
    }
  }

  public Reply revoke(Exchange exchange) throws IOException {
    String name = exchange.context().pathParam("name");
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    // The turn may be that of the very token.
    Administration admin =
        idempotency.administration(TurnTaking.urgent(backend.manifest(), exchange));
    Saved saved = new Saved(0, false);
    try {
      admin.revokeToken(name, exchange.deadline());
    } catch (Refusal refusal) {
      saved = idempotency.settle(refusal);
    }
    return Idempotency.reply(saved, Map.of("revoked", name));
  }

  /// It has no secret yet.
  private static Token tokenIn(JsonBody body) {
    Token.Role role = Token.Role.labelled(body.text("role"));
    Long seconds = body.whole("expires_seconds");
    return new Token(
        body.text("name"),
        role,
        /* sha256= */ "",
        body.has("prefixes")
            ? new Token.Team(body.ids("prefixes"), UUID.randomUUID().toString())
            : null,
        seconds == null ? null : Token.Term.fromNow(seconds.intValue()));
  }

  private static IssuedToken shown(Token token, @Nullable String secret) {
    Token.Team team = token.team();
    Token.Term term = token.term();
    return new IssuedToken(
        token.name(),
        token.role().label(),
        team == null ? null : team.prefixes(),
        term == null ? null : term.seconds(),
        term == null ? null : Instant.ofEpochMilli(term.endMillis()).toString(),
        secret);
  }
}
