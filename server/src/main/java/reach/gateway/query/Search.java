package reach.gateway.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.api.Likeness;
import reach.api.SearchRequest;
import reach.api.SearchWords;
import reach.api.Target;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.gateway.http.Limits;

/// Reads the parameters of `GET /v1/segments` and `GET /v1/segment-ids`.
///
/// They are read from the raw query, always as UTF-8. Javalin would use the charset of the
/// request's `Content-Type`, and drop or alter what it cannot decode, and so search for another
/// prefix.
final class Search {
  private static final Set<String> PARAMETERS =
      Set.of(
          "prefix",
          "words",
          "limit",
          "after",
          "snapshot",
          "cluster",
          "like",
          "min_index",
          "min_overlap");
  private static final String DEFAULT_LIMIT = "20";
  private static final String ENCODING_RULE =
      "prefix, words and the other parameters must be percent-encoded UTF-8";

  private Search() {}

  static SearchRequest parse(String query) {
    Map<String, String> values = parameters(query, PARAMETERS);
    for (String name : List.of("prefix", "after")) {
      require(
          values.getOrDefault(name, "").getBytes(UTF_8).length <= Limits.ID_BYTES,
          name + " must be at most " + Limits.ID_BYTES + " bytes");
    }
    String limit = values.getOrDefault("limit", DEFAULT_LIMIT);
    require(
        limit.matches("[1-9][0-9]{0,8}") && Integer.parseInt(limit) <= Limits.SEARCH_RESULTS,
        "limit must be a whole number from 1 to " + Words.grouped(Limits.SEARCH_RESULTS));
    return new SearchRequest(
        values.getOrDefault("prefix", ""),
        String.join(" ", SearchWords.split("words", values.getOrDefault("words", ""))),
        Integer.parseInt(limit),
        values.get("after"),
        snapshot(values.get("snapshot")),
        values.get("cluster"),
        likeness(values));
  }

  private static @Nullable Likeness likeness(Map<String, String> values) {
    String seed = values.get("like");
    String index = values.get("min_index");
    String overlap = values.get("min_overlap");
    if (seed == null) {
      require(index == null && overlap == null, "min_index and min_overlap need like");
      return null;
    }
    require(
        index == null || index.matches("[0-9]{1,40}([.][0-9]{1,40})?([eE][+-]?[0-9]{1,2})?"),
        "min_index must be a number from 0 up");
    require(
        overlap == null
            || (overlap.matches("[1-9][0-9]{0,9}") && Long.parseLong(overlap) <= Integer.MAX_VALUE),
        "min_overlap must be a whole number from 1 to " + Words.grouped(Integer.MAX_VALUE));
    return new Likeness(
        Target.of(checkedId("like", seed)),
        index == null ? null : new BigDecimal(index),
        overlap == null ? null : Integer.valueOf(overlap));
  }

  static String parseId(String query) {
    return checkedId("id", parameters(query, Set.of("id")).getOrDefault("id", ""));
  }

  private static String checkedId(String name, String id) {
    require(
        !id.isEmpty() && id.getBytes(UTF_8).length <= Limits.ID_BYTES,
        name + " must be 1 to " + Limits.ID_BYTES + " bytes");
    return id;
  }

  private static @Nullable Long snapshot(@Nullable String text) {
    if (text == null) {
      return null;
    }
    require(
        text.matches("[0-9]{1,19}") && Long.parseUnsignedLong(text) >= 0,
        "snapshot must be a whole number from 0 to " + Words.grouped(Long.MAX_VALUE));
    return Long.valueOf(text);
  }

  private static Map<String, String> parameters(String query, Set<String> allowed) {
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
