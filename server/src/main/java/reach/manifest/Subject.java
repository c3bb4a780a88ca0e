package reach.manifest;

import java.util.List;

/// Who sent a request with a JWT. A stored format, from level 9 on.
///
/// @param name for logs and the history. It begins with [#PREFIX], as no token's name can.
/// @param grants the IDs of the [SignOn.Grant]s that the request relies on
/// @param endMillis when the JWT expires
public record Subject(String name, List<String> grants, long endMillis) {
  public static final String PREFIX = "oidc:";
}
