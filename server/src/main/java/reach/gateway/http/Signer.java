package reach.gateway.http;

import org.jspecify.annotations.Nullable;
import reach.cluster.Secrets;

/// Sets one sender's idempotency keys and loads apart from those of others.
///
/// @param salt known only to the nodes. Null for [#SHARED].
public record Signer(@Nullable String salt) {
  /// That of the founding token, and of every issued token without prefixes.
  public static final Signer SHARED = new Signer(null);

  /// 132 bits, in Base64.
  private static final int SIGNATURE_CHARACTERS = 22;

  /// Adds a dot and a signature, which no bearer of any token can work out.
  public String sign(String name) {
    return salt == null
        ? name
        : name + "." + Secrets.derive(salt, name).substring(0, SIGNATURE_CHARACTERS);
  }
}
