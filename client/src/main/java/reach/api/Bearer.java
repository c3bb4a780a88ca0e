package reach.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// How a request carries its token.
public final class Bearer {
  private static final Pattern HEADER = Pattern.compile("Bearer +(\\S+)", Pattern.CASE_INSENSITIVE);

  private Bearer() {}

  /// No secret that a cluster issues has a dot.
  public static boolean looksLikeJwt(String token) {
    return token.indexOf('.') >= 0;
  }

  /// The token in an `Authorization` header. Refuses as `UNAUTHENTICATED` if there is none.
  public static String tokenIn(@Nullable String authorization) {
    Matcher bearer = HEADER.matcher(authorization == null ? "" : authorization);
    if (!bearer.matches()) {
      throw new Refusal(
          Reason.UNAUTHENTICATED, "the request needs the header Authorization: Bearer <token>");
    }
    return bearer.group(1);
  }
}
