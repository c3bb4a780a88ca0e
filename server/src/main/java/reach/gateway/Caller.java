package reach.gateway;

import org.jspecify.annotations.Nullable;
import reach.base.Scope;
import reach.cluster.Secrets;
import reach.manifest.ChangeRequest;
import reach.manifest.Token;

/// What a request's token may see and change.
///
/// @param salt null for a token without prefixes. All such tokens share their keys and loads.
/// @param bearer the [Token#sha256] of an issued token
record Caller(Scope scope, @Nullable String salt, @Nullable String bearer) {
  static final Caller UNLIMITED = new Caller(Scope.ALL, null, null);

  /// 132 bits, in Base64.
  private static final int SIGNATURE_CHARACTERS = 22;

  static Caller of(Token token) {
    Token.Team team = token.team();
    return team == null
        ? new Caller(Scope.ALL, null, token.sha256())
        : new Caller(new Scope(team.prefixes()), team.salt(), token.sha256());
  }

  /// The request as this token's.
  ChangeRequest sending(ChangeRequest request) {
    return request.sentWith(bearer);
  }

  /// The name of a key or a load as this token's own. For a team that adds a dot and a signature,
  /// which no bearer of any token can work out.
  String signed(String name) {
    return salt == null
        ? name
        : name + "." + Secrets.derive(salt, name).substring(0, SIGNATURE_CHARACTERS);
  }
}
