package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Who sent a request with a JWT. A stored format, from level 9 on.
///
/// @param name for logs and the history. It begins with [#PREFIX], as no token's name can.
/// @param grants the IDs of the [SignOn.Grant]s that the request relies on
/// @param endMillis when the JWT expires
/// @param ownsKeys true if its gateway named its key by the subject alone. Absent below level 10.
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Subject(
    String name, List<String> grants, long endMillis, @Nullable Boolean ownsKeys) {
  public static final String PREFIX = "oidc:";

  /// As below level 10.
  public Subject(String name, List<String> grants, long endMillis) {
    this(name, grants, endMillis, null);
  }
}
