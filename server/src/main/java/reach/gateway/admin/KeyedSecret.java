package reach.gateway.admin;

import static reach.base.Checks.require;

import java.util.regex.Pattern;
import reach.api.Headers;
import reach.cluster.IssuedSecrets;
import reach.cluster.Secrets;
import reach.manifest.IdempotencyKey;

/// The secret of a token that is asked for with an idempotency key. Secrets are stored nowhere, so
/// each copy of the request derives the same one.
///
/// A voter's folder has the founding token and the key's hash, but not its text. So the secret is
/// safe from a copy of that folder only if the text cannot be guessed, or the issuer's own secret
/// is safe. Any other request is refused.
///
/// @param issuer the request's `Authorization` header, or a secret of its JWT's subject
/// @param issuerIsSafe whether no folder gives that
public record KeyedSecret(String issuer, boolean issuerIsSafe, String keyText, IdempotencyKey key) {
  private static final Pattern RANDOM_UUID =
      Pattern.compile(
          "(?i)[0-9a-f]{8}-?[0-9a-f]{4}-?4[0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}");

  public KeyedSecret {
    require(
        issuerIsSafe || RANDOM_UUID.matcher(keyText).find(),
        "the token's secret would follow from this "
            + Headers.IDEMPOTENCY_KEY
            + ", which could be guessed; put a random (version 4) UUID in the key");
  }

  /// @param viewVersion makes the secret differ once the key is used anew
  public String at(long viewVersion) {
    String purpose = key.name() + " " + key.digest() + " " + viewVersion + " " + keyText;
    return IssuedSecrets.lasting(Secrets.derive(issuer, purpose));
  }
}
