package reach.gateway.signon;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.SignOn;
import reach.manifest.Subject;
import reach.manifest.client.ManifestClient;

/// Finds whose a JWT is, by the setting as this node last heard it.
public final class Subjects {
  private final ManifestClient manifest;
  private final IssuerWatch issuer;
  private volatile @Nullable JwtVerifier verifier;

  public Subjects(ManifestClient manifest, IssuerWatch issuer) {
    this.manifest = manifest;
    this.issuer = issuer;
  }

  /// Refuses as `UNAUTHENTICATED`. Never blocks.
  public Identity identify(String jwt) {
    return verify(jwt)
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.UNAUTHENTICATED, "the JWT is signed by no known key of the issuer"));
  }

  /// The same, but if no known key has signed the JWT, it first asks the issuer for newer ones.
  public Identity identify(String jwt, Supplier<Deadline> deadline) {
    if (verify(jwt).isEmpty()) {
      issuer.awaitRead(deadline.get());
    }
    return identify(jwt);
  }

  /// For a request that has been let in. Never blocks.
  public void refuseIfKnownToHaveEnded(Subject subject) {
    JwtVerifier.requireNotExpired(subject.endMillis());
    if (!setting().allows(subject)) {
      throw new Refusal(Reason.UNAUTHENTICATED, "the JWT's grant has ended");
    }
  }

  private Optional<Identity> verify(String jwt) {
    SignOn setting = setting();
    JwtVerifier current = verifier;
    if (current == null || !current.setting().equals(setting)) {
      current = new JwtVerifier(setting);
      verifier = current;
    }
    return current.verify(jwt);
  }

  private SignOn setting() {
    SignOn setting = manifest.layout().view().signOn();
    if (setting == null) {
      throw new Refusal(
          Reason.UNAUTHENTICATED, "the token is wrong, and sign-on is off, so no JWT counts");
    }
    return setting;
  }
}
