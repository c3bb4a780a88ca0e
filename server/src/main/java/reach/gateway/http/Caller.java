package reach.gateway.http;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.gateway.http.Access.Right;
import reach.gateway.signon.Identity;
import reach.manifest.ChangeRequest;
import reach.manifest.SignOn.Grant;
import reach.manifest.Subject;
import reach.manifest.Token;

/// What a request's token may see and change.
///
/// @param bearer the [Token#sha256] of an issued token, or the [Identity#id] of a JWT
/// @param subject null unless the token is a JWT
/// @param endMillis when the token expires
/// @param planScope where it may learn how segments overlap, if anywhere
public record Caller(
    Scope scope,
    Owner owner,
    @Nullable String bearer,
    @Nullable Subject subject,
    long endMillis,
    @Nullable Scope planScope,
    boolean isOperator) {
  static final Caller UNLIMITED =
      new Caller(
          Scope.ALL,
          Owner.of(Signer.SHARED),
          null,
          null,
          Long.MAX_VALUE,
          Scope.ALL,
          /* isOperator= */ true);

  static Caller of(Token token) {
    Token.Team team = token.team();
    Scope scope = team == null ? Scope.ALL : new Scope(team.prefixes());
    return new Caller(
        scope,
        Owner.of(team == null ? Signer.SHARED : new Signer(team.salt())),
        token.sha256(),
        null,
        token.endMillis(),
        Right.PLAN.heldBy(token) ? scope : null,
        token.role() == Token.Role.OPERATOR);
  }

  /// A subject has the prefixes of all its grants that give the right, and of no other.
  static Caller of(Identity identity, Right right) {
    List<Grant> grants = giving(right, identity);
    if (grants.isEmpty()) {
      throw new Refusal(
          Reason.FORBIDDEN,
          identity.grants().isEmpty()
              ? "no group of %s has a grant; ask an operator".formatted(identity.name())
              : "the grants of %s do not allow this".formatted(identity.name()));
    }
    Scope scope = Grant.scopeOf(grants);
    List<Grant> forPlans = giving(Right.PLAN, identity);
    return new Caller(
        scope,
        Owner.of(identity, right, scope),
        identity.id(),
        new Subject(
            identity.name(),
            grants.stream().map(Grant::id).toList(),
            identity.endMillis(),
            identity.former() == null ? null : true),
        identity.endMillis(),
        forPlans.isEmpty() ? null : Grant.scopeOf(forPlans),
        !giving(Right.OPERATE, identity).isEmpty());
  }

  private static List<Grant> giving(Right right, Identity identity) {
    return identity.grants().stream().filter(right::heldBy).toList();
  }

  /// The request as this token's.
  public ChangeRequest sending(ChangeRequest request) {
    return request.sentWith(bearer, subject);
  }

  /// A request of this token's that takes no key, and that no fence concerns.
  public ChangeRequest unkeyed() {
    return sending(new ChangeRequest(null, null, List.of(), null, null));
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
    return !scope.isAll();
  }
}
