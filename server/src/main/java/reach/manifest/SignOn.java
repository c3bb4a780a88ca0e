package reach.manifest;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reach.base.Scope;

/// The OpenID Connect issuer whose JWTs count as tokens, and what their subjects may do. The first
/// fields are those of [reach.api.SignOnSettings]. A stored format, from level 9 on.
///
/// @param salt random, and shown to no client. Each subject has its own from it, which sets its
///   keys and loads apart. From level 10 on the catalog keeps the first for good.
/// @param former absent below level 10, and given by the catalog from then on
public record SignOn(
    String issuer,
    String audience,
    String groupsClaim,
    String clientId,
    String scope,
    List<Grant> grants,
    String salt,
    Published published,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Former former) {
  /// What tells which keys and loads from before format level 10 are a subject's.
  ///
  /// @param grants those in force at the upgrade
  /// @param keysEndMillis by the catalog's time, when the last of those keys is forgotten
  public record Former(List<Grant> grants, long keysEndMillis) {
    public static final Former NONE = new Former(List.of(), 0);
  }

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

    /// The segments that any of them allows.
    public static Scope scopeOf(List<Grant> grants) {
      var all = new TreeSet<String>();
      for (Grant grant : grants) {
        if (grant.prefixes == null) {
          return Scope.ALL;
        }
        all.addAll(grant.prefixes);
      }
      return new Scope(List.copyOf(all));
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
    return new SignOn(issuer, audience, groupsClaim, clientId, scope, grants, salt, newer, former);
  }

  /// With the salt and keys of an earlier setting for the same issuer.
  public SignOn following(SignOn earlier) {
    return new SignOn(
        issuer,
        audience,
        groupsClaim,
        clientId,
        scope,
        grants,
        earlier.salt,
        earlier.published,
        former);
  }

  /// With what decides whose keys and loads are.
  public SignOn owning(String itsSalt, Former itsFormer) {
    return new SignOn(
        issuer, audience, groupsClaim, clientId, scope, grants, itsSalt, published, itsFormer);
  }

  /// Whether it still gives a subject every grant that a request relied on. One that was read
  /// before the upgrade may have a key that a later copy would not find, so it must be read again.
  public boolean allows(Subject subject) {
    return (former == null || subject.ownsKeys() != null)
        && subject.grants().stream()
            .allMatch(id -> grants.stream().anyMatch(grant -> grant.id().equals(id)));
  }
}
