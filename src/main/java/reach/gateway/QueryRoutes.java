package reach.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import io.javalin.http.Context;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Objects;
import java.util.Set;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.solver.Queries;

/// Serves the endpoints that the solver answers.
final class QueryRoutes {
  private static final int FIXED_BYTES = 48 << 10;
  private static final int BYTES_PER_PICK = 192;
  private static final Set<String> SEARCH_PARAMETERS = Set.of("prefix", "limit");
  private static final String DEFAULT_LIMIT = "20";

  private static final String ENCODING_RULE = "prefix and limit must be percent-encoded UTF-8";

  private final Queries queries;

  QueryRoutes(Queries queries) {
    this.queries = queries;
  }

  static long expectedBytes(long contentLength) {
    return FIXED_BYTES + 2L * Math.clamp(contentLength, 0, Limits.QUERY_BYTES);
  }

  Reply plan(Exchange exchange) throws IOException {
    PlanRequest request =
        exchange.read(
            Limits.QUERY_BYTES,
            json -> Questions.plan(json, exchange.ticket()::need, exchange.patience()::left));
    exchange.ticket().need((long) request.k() * BYTES_PER_PICK);
    return Reply.ok(queries.plan(request));
  }

  Reply reach(Exchange exchange) throws IOException {
    ReachRequest request =
        exchange.read(
            Limits.QUERY_BYTES,
            json -> Questions.reach(json, exchange.ticket()::need, exchange.patience()::left));
    return Reply.ok(queries.reach(request));
  }

  Reply search(Exchange exchange) {
    Context context = exchange.context();
    requireUtf8(Objects.requireNonNullElse(context.queryString(), ""));
    context
        .queryParamMap()
        .forEach(
            (name, values) -> {
              require(SEARCH_PARAMETERS.contains(name), "unknown parameter " + Limits.quoted(name));
              require(values.size() == 1, name + " must be given once, and percent-encoded");
            });
    String prefix = Objects.requireNonNullElse(context.queryParam("prefix"), "");
    require(
        prefix.getBytes(UTF_8).length <= Limits.ID_BYTES,
        "prefix must be at most " + Limits.ID_BYTES + " bytes");
    String limit = Objects.requireNonNullElse(context.queryParam("limit"), DEFAULT_LIMIT);
    require(
        limit.matches("[1-9][0-9]{0,8}") && Integer.parseInt(limit) <= Limits.SEARCH_RESULTS,
        "limit must be a whole number from 1 to " + Words.grouped(Limits.SEARCH_RESULTS));
    return Reply.ok(queries.search(prefix, Integer.parseInt(limit)));
  }

  /// Javalin would put U+FFFD in place of what it cannot decode, and so search for another prefix.
  private static void requireUtf8(String query) {
    try {
      String raw = new String(query.getBytes(UTF_8), ISO_8859_1);
      byte[] bytes = URLDecoder.decode(raw, ISO_8859_1).getBytes(ISO_8859_1);
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      require(query.indexOf('\uFFFD') < 0, ENCODING_RULE);
    } catch (CharacterCodingException | IllegalArgumentException _) {
      throw new Refusal(Reason.MALFORMED, ENCODING_RULE);
    }
  }
}
