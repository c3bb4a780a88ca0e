package reach.gateway.http;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.cluster.Secrets;
import reach.manifest.ChangeRequest;
import reach.manifest.Token;

/// What a request's token may see and change.
///
/// @param salt null for a token without prefixes. All such tokens share their keys and loads.
/// @param bearer the [Token#sha256] of an issued token
/// @param endMillis when the token expires
/// @param mayPlan whether it may learn how segments overlap
public record Caller(
    Scope scope,
    @Nullable String salt,
    @Nullable String bearer,
    long endMillis,
    boolean mayPlan,
    boolean isOperator) {
  static final Caller UNLIMITED =
      new Caller(
          Scope.ALL, null, null, Long.MAX_VALUE, /* mayPlan= */ true, /* isOperator= */ true);

  /// 132 bits, in Base64.
  private static final int SIGNATURE_CHARACTERS = 22;

  static Caller of(Token token) {
    Token.Team team = token.team();
    boolean mayPlan = Access.Right.PLAN.heldBy(token);
    boolean isOperator = Access.Right.OPERATE.heldBy(token);
    return team == null
        ? new Caller(Scope.ALL, null, token.sha256(), token.endMillis(), mayPlan, isOperator)
        : new Caller(
            new Scope(team.prefixes()),
            team.salt(),
            token.sha256(),
            token.endMillis(),
            mayPlan,
            isOperator);
  }

  /// The request as this token's.
  public ChangeRequest sending(ChangeRequest request) {
    return request.sentWith(bearer);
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
