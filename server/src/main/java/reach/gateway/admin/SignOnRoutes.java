package reach.gateway.admin;

import static java.util.Objects.requireNonNullElse;
import static reach.base.Checks.require;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reach.api.SignOnSettings;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.gateway.change.Idempotency;
import reach.gateway.change.TurnTaking;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.Reply;
import reach.gateway.signon.Discovery;
import reach.log.Saved;
import reach.manifest.SignOn;
import reach.manifest.Token;
import reach.manifest.client.Administration;

/// Serves `/v1/sign-on`, and `/sign-in.json` for the page.
public record SignOnRoutes(Backend backend) {
  private static final int MOST_GRANTS = 256;
  private static final int MOST_CHARACTERS = 512;
  private static final Text TEXT = new Text();
  private static final Fields GRANT =
      new Fields(Map.of("group", TEXT, "role", TEXT, "prefixes", new JsonBody.Ids(0)));

  public static final Fields SETTINGS =
      new Fields(
          Map.of(
              "issuer", TEXT,
              "audience", TEXT,
              "grants", new JsonBody.OneOrList(GRANT, MOST_GRANTS, "grants"),
              "groups_claim", TEXT,
              "client_id", TEXT,
              "scope", TEXT));

  /// What a browser needs to sign in, none of which is secret.
  record SignIn(
      String issuer,
      String audience,
      String clientId,
      String scope,
      String authorizationEndpoint,
      String tokenEndpoint) {}

  /// It is empty unless a browser can sign in.
  public Reply signIn() {
    SignOn known = backend.manifest().layout().view().signOn();
    if (known != null
        && known.published() instanceof SignOn.Published(_, var authorization, var token)
        && authorization != null
        && token != null) {
      return Reply.ok(
          new SignIn(
              known.issuer(),
              known.audience(),
              known.clientId(),
              known.scope(),
              authorization,
              token));
    }
    return Reply.ok(Map.of());
  }

  public Reply show(Exchange exchange) {
    SignOn known = new Administration(backend.manifest()).signOn(exchange.deadline());
    if (known == null) {
      throw new Refusal(Reason.NOT_FOUND, "sign-on is off");
    }
    return Reply.ok(shown(known));
  }

  public Reply set(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    SignOn wanted = settingIn(idempotency.readJson(SETTINGS));
    requireLastingToken(exchange);
    return Idempotency.reply(
        change(exchange, idempotency, known -> completed(wanted, known)), shown(wanted));
  }

  public Reply end(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    requireLastingToken(exchange);
    return Idempotency.reply(change(exchange, idempotency, _ -> null), Map.of());
  }

  private static void requireLastingToken(Exchange exchange) {
    if (exchange.caller().endMillis() != Long.MAX_VALUE) {
      throw new Refusal(
          Reason.FORBIDDEN,
          "your token expires, and the setting would outlive it; use an operator's token that does not");
    }
  }

  /// It may end a grant whose subjects have the turn, so it waits no more than a revocation does.
  private Saved change(
      Exchange exchange, Idempotency idempotency, UnaryOperator<@Nullable SignOn> change) {
    Administration admin =
        idempotency.administration(TurnTaking.urgent(backend.manifest(), exchange));
    return idempotency.settled(
        () -> {
          admin.changeSignOn(change, exchange.deadline());
          return new Saved(0, false);
        });
  }

  /// Only a new issuer is read, so that grants can be ended while the present one is down.
  private static SignOn completed(SignOn wanted, @Nullable SignOn known) {
    if (known != null && known.issuer().equals(wanted.issuer())) {
      return wanted.following(known);
    }
    SignOn.Published published = Discovery.of(wanted.issuer());
    require(!published.keys().isEmpty(), "the issuer publishes no RSA or EC key for signatures");
    return wanted.with(published);
  }

  /// It has no keys yet.
  private static SignOn settingIn(JsonBody body) {
    String issuer = text(body, "issuer", null);
    Discovery.checkIssuer(issuer);
    String audience = text(body, "audience", null);
    String claim = text(body, "groups_claim", "groups");
    List<SignOn.Grant> grants =
        body.objects("grants").stream()
            .map(path -> grantIn(body, path, List.of(issuer, audience, claim)))
            .distinct()
            .toList();
    require(!grants.isEmpty(), "grants must give at least one group a role");
    return new SignOn(
        issuer,
        audience,
        claim,
        text(body, "client_id", audience),
        text(body, "scope", "openid"),
        grants,
        UUID.randomUUID().toString(),
        new SignOn.Published(List.of(), null, null),
        /* former= */ null);
  }

  /// @param source what else decides who is in the group
  private static SignOn.Grant grantIn(JsonBody body, String path, List<String> source) {
    String group = text(body, path + ".group", null);
    Token.Role role = Token.Role.labelled(body.text(path + ".role"));
    List<String> prefixes = body.has(path + ".prefixes") ? body.ids(path + ".prefixes") : null;
    List<Object> meaning = List.of(source, group, role, requireNonNullElse(prefixes, List.of()));
    return new SignOn.Grant(
        Token.digest(Json.MAPPER.writeValueAsString(meaning)), group, role, prefixes);
  }

  private static String text(JsonBody body, String path, @Nullable String absent) {
    String text = body.has(path) || absent == null ? body.text(path) : absent;
    require(
        !text.isBlank() && text.length() <= MOST_CHARACTERS && Words.visible(text).equals(text),
        "%s must be 1 to %d visible characters".formatted(path, MOST_CHARACTERS));
    return text;
  }

  private static SignOnSettings shown(SignOn setting) {
    return new SignOnSettings(
        setting.issuer(),
        setting.audience(),
        setting.grants().stream()
            .map(
                grant ->
                    new SignOnSettings.Grant(grant.group(), grant.role().label(), grant.prefixes()))
            .toList(),
        setting.groupsClaim(),
        setting.clientId(),
        setting.scope());
  }
}
