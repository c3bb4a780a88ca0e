package reach.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;

/// Reads parameters from the raw query, always as UTF-8. Javalin would use the charset of the
/// request's `Content-Type`, and drop or alter what it cannot decode, and so search for another
/// prefix.
public final class QueryParameters {
  private static final String ENCODING_RULE =
      "prefix, words and the other parameters must be percent-encoded UTF-8";

  private QueryParameters() {}

  public static int limit(Map<String, String> values, int usual, int most) {
    String limit = values.getOrDefault("limit", Integer.toString(usual));
    require(
        limit.matches("[1-9][0-9]{0,8}") && Integer.parseInt(limit) <= most,
        "limit must be a whole number from 1 to " + Words.grouped(most));
    return Integer.parseInt(limit);
  }

  public static Map<String, String> parse(String query, Set<String> allowed) {
    // The HTTP server puts U+FFFD in place of unescaped bytes that are not UTF-8.
    require(query.indexOf('\uFFFD') < 0, ENCODING_RULE);
    Map<String, String> values = new HashMap<>();
    for (String parameter : query.split("&", -1)) {
      if (!parameter.isEmpty()) {
        String[] parts = parameter.split("=", 2);
        String name = decode(parts[0]);
        require(allowed.contains(name), "unknown parameter " + Limits.quoted(name));
        String earlier = values.put(name, parts.length == 2 ? decode(parts[1]) : "");
        require(earlier == null, name + " must be given once, and percent-encoded");
      }
    }
    return values;
  }

  private static String decode(String escaped) {
    try {
      String raw = new String(escaped.getBytes(UTF_8), ISO_8859_1);
      byte[] bytes = URLDecoder.decode(raw, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException | IllegalArgumentException _) {
      throw new Refusal(Reason.MALFORMED, ENCODING_RULE);
    }
  }
}
