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
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.IssuedSecrets;
import reach.cluster.Secrets;
import reach.gateway.change.Idempotency;
import reach.gateway.change.TurnTaking;
import reach.gateway.http.Backend;
import reach.gateway.http.Caller;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Ids;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.JsonBody.Whole;
import reach.gateway.http.Reply;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.IdempotencyKey;
import reach.manifest.Outcome;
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
    List<KeyedSecret> secrets = secretsOf(exchange, idempotency.keyOrUnique(), key);
    try {
      String secret = admin.createToken(wanted, secrets.getFirst()::at, checkIssuer, deadline);
      return Reply.json(201, shown(wanted, secret));
    } catch (Refusal refusal) {
      Saved first = firstCopy(refusal, key, idempotency, deadline);
      // The key is kept with one more than the view that its first copy named.
      Administration.Made made =
          admin.recallToken(secrets.stream().map(each -> each.at(first.snapshot() - 1)).toList());
      return Idempotency.reply(first, 201, shown(made.token(), made.secret()));
    }
  }

  /// The ways in which a copy of the request may have made its secret, with the present one first.
  /// A subject's follows from its JWT only below format level 10, so that 0.9.0 finds the same.
  private static List<KeyedSecret> secretsOf(Exchange exchange, String text, IdempotencyKey key) {
    String header = String.valueOf(exchange.context().header("Authorization"));
    Caller caller = exchange.caller();
    boolean isSafe = caller.bearer() != null && IssuedSecrets.isLasting(Bearer.tokenIn(header));
    var byHeader = new KeyedSecret(header, isSafe, text, key);
    String salt = caller.owner().signer().salt();
    // No key holds a line break, so no signature gives this purpose away.
    return salt == null
        ? List.of(byHeader)
        : List.of(
            new KeyedSecret(Secrets.derive(salt, "issued\ntokens"), false, text, key), byHeader);
  }

  /// Throws the refusal unless another copy has made the token. A later copy asks for a later end,
  /// which its sender's own token may no longer outlast.
  private Saved firstCopy(
      Refusal refusal, IdempotencyKey key, Idempotency idempotency, Deadline deadline) {
    if (refusal.reason() == Reason.FORBIDDEN) {
      Outcome judged = backend.manifest().judge(new ChangeRequest(key, null), deadline);
      long first = judged.verdicts().getFirst().firstSnapshot();
      if (first > 0) {
        return new Saved(first, true);
      }
    }
    return idempotency.settle(refusal);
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
