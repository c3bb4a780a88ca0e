package reach.manifest.client;

import java.util.Optional;
import reach.base.Deadline;
import reach.manifest.Token;
import reach.manifest.View;

/// Finds the token that has a secret, among those of the catalog.
///
/// A node goes by its own list of tokens for a second from the start of its last read of the
/// catalog. It cannot tell voters that have stopped from voters that are revoking out of its reach,
/// so after that second it accepts no token until the catalog answers.
public record Authenticator(ManifestClient manifest) {
  /// The token with this secret, unless it has expired. A new token works at once, and a revoked
  /// one for a second more.
  public Optional<Token> authenticate(String secret, Deadline deadline) {
    String digest = Token.digest(secret);
    if (manifest.tokensAreOld() || lastKnownToken(digest).isEmpty()) {
      manifest.head(deadline);
    }
    return lastKnownToken(digest).filter(token -> !token.hasExpired());
  }

  /// Reads the catalog unless this node's view is under a second old, and returns that view.
  public View recentView(Deadline deadline) {
    if (manifest.tokensAreOld()) {
      manifest.head(deadline);
    }
    return manifest.layout().view();
  }

  /// Whether the token with this [Token#sha256], which was once valid, is so no more. Never blocks.
  public boolean isKnownToHaveEnded(String digest) {
    return lastKnownToken(digest).map(Token::hasExpired).orElse(true);
  }

  private Optional<Token> lastKnownToken(String digest) {
    return manifest.layout().view().tokens().stream()
        .filter(t -> t.sha256().equals(digest))
        .findAny();
  }
}
