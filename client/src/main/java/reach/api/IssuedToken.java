package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A token, with the fields of its [TokenRequest].
///
/// @param expiresAt in UTC, as in 2027-01-05T12:00:00.250Z
/// @param token the secret, which only the answer to that request has
@JsonInclude(JsonInclude.Include.NON_NULL)
public record IssuedToken(
    String name,
    String role,
    @Nullable List<String> prefixes,
    @Nullable Integer expiresSeconds,
    @Nullable String expiresAt,
    @Nullable String token) {

  /// Leaves out the secret, so that no log gets it.
  @Override
  public String toString() {
    return "the " + role + " token " + name;
  }
}
