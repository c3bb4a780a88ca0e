package reach.gateway.http;

import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.cluster.Secrets;
import reach.gateway.http.Access.Right;
import reach.gateway.signon.Identity;
import reach.manifest.ChangeRequest;
import reach.manifest.SignOn.Grant;
import reach.manifest.Subject;
import reach.manifest.Token;

/// What a request's token may see and change.
///
/// @param salt null for a token without prefixes. All such tokens share their keys and loads.
/// @param bearer the [Token#sha256] of an issued token, or the [Identity#id] of a JWT
/// @param subject null unless the token is a JWT
/// @param endMillis when the token expires
/// @param planScope where it may learn how segments overlap, if anywhere
public record Caller(
    Scope scope,
    @Nullable String salt,
    @Nullable String bearer,
    @Nullable Subject subject,
    long endMillis,
    @Nullable Scope planScope,
    boolean isOperator) {
  static final Caller UNLIMITED =
      new Caller(Scope.ALL, null, null, null, Long.MAX_VALUE, Scope.ALL, /* isOperator= */ true);

  /// 132 bits, in Base64.
  private static final int SIGNATURE_CHARACTERS = 22;

  static Caller of(Token token) {
    Token.Team team = token.team();
    Scope scope = team == null ? Scope.ALL : new Scope(team.prefixes());
    return new Caller(
        scope,
        team == null ? null : team.salt(),
        token.sha256(),
        null,
        token.endMillis(),
        Right.PLAN.heldBy(token) ? scope : null,
        token.role() == Token.Role.OPERATOR);
  }

  /// A subject has the prefixes of all its grants that give the right, and of no other. Its keys
  /// and loads are its own for as long as those prefixes stay the same.
  static Caller of(Identity identity, Right right) {
    List<Grant> grants = giving(right, identity);
    if (grants.isEmpty()) {
      throw new Refusal(
          Reason.FORBIDDEN,
          identity.grants().isEmpty()
              ? "no group of %s has a grant; ask an operator".formatted(identity.name())
              : "the grants of %s do not allow this".formatted(identity.name()));
    }
    Scope scope = scopeOf(grants);
    List<Grant> forPlans = giving(Right.PLAN, identity);
    return new Caller(
        scope,
        scope.isAll()
            ? null
            : Secrets.derive(identity.salt(), Json.MAPPER.writeValueAsString(scope.prefixes())),
        identity.id(),
        new Subject(identity.name(), grants.stream().map(Grant::id).toList(), identity.endMillis()),
        identity.endMillis(),
        forPlans.isEmpty() ? null : scopeOf(forPlans),
        !giving(Right.OPERATE, identity).isEmpty());
  }

  private static List<Grant> giving(Right right, Identity identity) {
    return identity.grants().stream().filter(right::heldBy).toList();
  }

  private static Scope scopeOf(List<Grant> grants) {
    var prefixes = new TreeSet<String>();
    for (Grant grant : grants) {
      if (grant.prefixes() == null) {
        return Scope.ALL;
      }
      prefixes.addAll(grant.prefixes());
    }
    return new Scope(List.copyOf(prefixes));
  }

  /// The request as this token's.
  public ChangeRequest sending(ChangeRequest request) {
    return request.sentWith(bearer, subject);
  }

  /// Refuses a token that this one is about to make, if that would outlive it.
  public void requireToOutlast(Token wanted) {
    if (wanted.endMillis() > endMillis) {
      throw new Refusal(
          Reason.FORBIDDEN,
          "your token expires at %s, and may make none that lasts longer; give a shorter expires_seconds, or use another token"
              .formatted(Instant.ofEpochMilli(endMillis)));
    }
  }

  public boolean isTeam() {
    return salt != null;
  }

  /// The name of a key or a load as this token's own. For a team that adds a dot and a signature,
  /// which no bearer of any token can work out.
  public String signed(String name) {
    return salt == null
        ? name
        : name + "." + Secrets.derive(salt, name).substring(0, SIGNATURE_CHARACTERS);
  }
}
