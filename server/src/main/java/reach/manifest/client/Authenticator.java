package reach.manifest.client;

import java.util.Optional;
import reach.base.Deadline;
import reach.manifest.Token;

/// Finds the token that has a secret, among those of the catalog.
///
/// A node goes by its own list of tokens for a second from the start of its last read of the
/// catalog. It cannot tell voters that have stopped from voters that are revoking out of its reach,
/// so after that second it accepts no token until the catalog answers.
public record Authenticator(ManifestClient manifest) {
  /// The token with this secret, unless it has expired. A new token works at once, and a revoked
  /// one for a second more.
  public Optional<Token> authenticate(String secret, Deadline deadline) {
    if (manifest.tokensAreOld() || lastKnownToken(secret).isEmpty()) {
      manifest.head(deadline);
    }
    return lastKnownToken(secret).filter(token -> !token.hasExpired());
  }

  private Optional<Token> lastKnownToken(String secret) {
    String digest = Token.digest(secret);
    return manifest.layout().view().tokens().stream()
        .filter(t -> t.sha256().equals(digest))
        .findAny();
  }
}
