package reach.manifest;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The OpenID Connect issuer whose JWTs count as tokens, and what their subjects may do. The first
/// fields are those of [reach.api.SignOnSettings]. A stored format, from level 9 on.
///
/// @param salt random, and shown to no client. A subject with prefixes has its
///   [salt][Token.Team#salt] from it, so it stays while the issuer does.
public record SignOn(
    String issuer,
    String audience,
    String groupsClaim,
    String clientId,
    String scope,
    List<Grant> grants,
    String salt,
    Published published) {
  /// What a group's members may do.
  ///
  /// @param id differs if anything does that decides who has the grant, or what it allows
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Grant(String id, String group, Token.Role role, @Nullable List<String> prefixes) {
    public Grant {
      if (prefixes != null) {
        role.requireToTakePrefixes();
        require(
            !prefixes.isEmpty() && prefixes.size() <= Token.Team.MAX_PREFIXES,
            "a grant has 1 to %d prefixes; leave them out to allow all segments"
                .formatted(Token.Team.MAX_PREFIXES));
      }
    }
  }

  /// What the issuer was last seen to publish. It is kept here so that all gateways accept the same
  /// JWTs, even one that starts while the issuer is down.
  ///
  /// @param keys public keys, each as the JSON of a JWK, sorted
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Published(
      List<String> keys, @Nullable String authorizationEndpoint, @Nullable String tokenEndpoint) {}

  public SignOn with(Published newer) {
    return new SignOn(issuer, audience, groupsClaim, clientId, scope, grants, salt, newer);
  }

  /// With the salt and keys of an earlier setting for the same issuer.
  public SignOn following(SignOn earlier) {
    return new SignOn(
        issuer, audience, groupsClaim, clientId, scope, grants, earlier.salt, earlier.published);
  }

  /// Whether it still gives a subject every grant that a request relied on.
  public boolean allows(Subject subject) {
    return subject.grants().stream()
        .allMatch(id -> grants.stream().anyMatch(grant -> grant.id().equals(id)));
  }
}
