package reach.gateway.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.api.Likeness;
import reach.api.SearchRequest;
import reach.api.SearchWords;
import reach.api.Target;
import reach.base.Words;
import reach.gateway.http.Limits;
import reach.gateway.http.QueryParameters;

/// Reads the parameters of `GET /v1/segments` and `GET /v1/segment-ids`.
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
  private static final int DEFAULT_LIMIT = 20;

  private Search() {}

  static SearchRequest parse(String query) {
    Map<String, String> values = QueryParameters.parse(query, PARAMETERS);
    for (String name : List.of("prefix", "after")) {
      require(
          values.getOrDefault(name, "").getBytes(UTF_8).length <= Limits.ID_BYTES,
          name + " must be at most " + Limits.ID_BYTES + " bytes");
    }
    return new SearchRequest(
        values.getOrDefault("prefix", ""),
        String.join(" ", SearchWords.split("words", values.getOrDefault("words", ""))),
        QueryParameters.limit(values, DEFAULT_LIMIT, Limits.SEARCH_RESULTS),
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
    return checkedId("id", QueryParameters.parse(query, Set.of("id")).getOrDefault("id", ""));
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
}
