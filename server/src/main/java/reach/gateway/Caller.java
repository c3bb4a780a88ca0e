package reach.gateway;

import org.jspecify.annotations.Nullable;
import reach.base.Scope;
import reach.cluster.Secrets;
import reach.manifest.Token;

/// What a request's token may see and change.
///
/// @param salt null for a token without prefixes. All such tokens share their keys and loads.
record Caller(Scope scope, @Nullable String salt) {
  static final Caller UNLIMITED = new Caller(Scope.ALL, null);

  /// 132 bits, in Base64.
  private static final int SIGNATURE_CHARACTERS = 22;

  static Caller of(Token token) {
    Token.Team team = token.team();
    return team == null ? UNLIMITED : new Caller(new Scope(team.prefixes()), team.salt());
  }

  /// The name of a key or a load as this token's own. For a team that adds a dot and a signature,
  /// which no bearer of any token can work out.
  String signed(String name) {
    return salt == null
        ? name
        : name + "." + Secrets.derive(salt, name).substring(0, SIGNATURE_CHARACTERS);
  }
}
