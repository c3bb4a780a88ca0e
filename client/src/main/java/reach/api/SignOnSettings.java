package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The body of `POST /v1/sign-on`, and with its defaults filled in the answer of `GET`.
///
/// @param issuer an OpenID Connect issuer's URL, exactly as in its JWTs
/// @param audience which their `aud` must hold
/// @param groupsClaim the claim that lists a subject's groups; null for `groups`
/// @param clientId the page's, at the issuer; null for the audience
/// @param scope what the page asks the issuer for; null for `openid`
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SignOnSettings(
    String issuer,
    String audience,
    List<Grant> grants,
    @Nullable String groupsClaim,
    @Nullable String clientId,
    @Nullable String scope) {
  /// What a group's members may do. The role and prefixes are as in a [TokenRequest].
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Grant(String group, String role, @Nullable List<String> prefixes) {}

  public SignOnSettings(String issuer, String audience, List<Grant> grants) {
    this(issuer, audience, grants, null, null, null);
  }
}
