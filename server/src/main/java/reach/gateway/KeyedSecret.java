package reach.gateway;

import java.util.List;
import java.util.regex.Pattern;
import reach.cluster.IssuedSecrets;
import reach.cluster.Secrets;
import reach.manifest.IdempotencyKey;
import reach.wire.FormatLevel;

/// The secret of a token that is asked for with an idempotency key. Secrets are stored nowhere, so
/// each copy of the request derives the same one.
///
/// A voter's folder has the founding token and the key's hash, but not its text. So the secret is
/// safe from a copy of that folder if the text cannot be guessed, or the issuer's own secret is
/// safe.
///
/// @param authorization the request's header
/// @param issuerIsSafe whether no folder gives the secret in that header
record KeyedSecret(
    IssuedSecrets tags,
    String authorization,
    boolean issuerIsSafe,
    String keyText,
    IdempotencyKey key) {
  private static final Pattern RANDOM_UUID =
      Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  /// @param viewVersion makes the secret differ once the key is used anew
  String at(long viewVersion) {
    // A retry may reach a gateway of release 0.7.0.
    return FormatLevel.current() >= FormatLevel.SECOND
        ? fromText(viewVersion)
        : fromHash(viewVersion);
  }

  /// What [#at] may have given another copy, at whatever level.
  List<String> candidates(long viewVersion) {
    return List.of(fromText(viewVersion), fromHash(viewVersion));
  }

  private String fromText(long viewVersion) {
    String secret = Secrets.derive(authorization, stored(viewVersion) + " " + keyText);
    return issuerIsSafe || RANDOM_UUID.matcher(keyText).find()
        ? IssuedSecrets.lasting(secret)
        : tags.untilALeak(secret);
  }

  private String fromHash(long viewVersion) {
    return tags.untilALeak(Secrets.derive(authorization, stored(viewVersion)));
  }

  private String stored(long viewVersion) {
    return key.name() + " " + key.digest() + " " + viewVersion;
  }
}
