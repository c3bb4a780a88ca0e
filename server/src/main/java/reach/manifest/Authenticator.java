package reach.manifest;

import java.util.Optional;
import reach.base.Deadline;
import reach.rpc.Refusals;

/// Finds the token that has a secret, among those of the catalog.
public record Authenticator(ManifestClient manifest) {
  /// The token with this secret. A new token works at once, and a revoked one for a second more.
  public Optional<Token> authenticate(String secret, Deadline deadline) {
    if (manifest.tokensAreOld() || lastKnownToken(secret).isEmpty()) {
      manifest.head(deadline);
    }
    return lastKnownToken(secret);
  }

  /// As [#authenticate], for reading metrics and status, which matter most when the catalog is
  /// down.
  ///
  /// The tokens that this node last heard of are accepted while most voters are known to have
  /// stopped, since nothing can be revoked then. Voters that are slow or out of reach may be
  /// revoking.
  public Optional<Token> authenticateMonitor(String secret, Deadline deadline) {
    Optional<Token> known = lastKnownToken(secret);
    if (known.isPresent()
        && manifest.tokensAreOld()
        && !(manifest.hearsLeader() && manifest.catalogAnswers(deadline))) {
      long stopped =
          manifest.pingVoters(deadline).values().stream().filter(Refusals::provesStopped).count();
      if (stopped > manifest.voterCount() / 2 && !manifest.layoutIsOld()) {
        return lastKnownToken(secret);
      }
    }
    return authenticate(secret, deadline);
  }

  private Optional<Token> lastKnownToken(String secret) {
    String digest = Token.digest(secret);
    return manifest.layout().view().tokens().stream()
        .filter(t -> t.sha256().equals(digest))
        .findAny();
  }
}
