package reach.gateway.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import reach.api.HistoryPage;
import reach.api.HistoryRequest;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Times;
import reach.gateway.http.Exchange;
import reach.gateway.http.Limits;
import reach.gateway.http.QueryParameters;
import reach.gateway.http.Reply;
import reach.manifest.Command;
import reach.manifest.Outcome;
import reach.manifest.client.ManifestClient;
import reach.wire.FormatLevel;

/// Serves `GET /v1/history`, `GET /v1/snapshot` and `GET /v1/history/snapshot`. The last has its
/// own path, since a gateway of 0.8.0 would ignore a time and answer with the newest snapshot.
public record HistoryRoutes(ManifestClient manifest) {
  /// A client's clock may be this far ahead.
  private static final Duration SKEW = Duration.ofMinutes(1);

  public Reply list(Exchange exchange) {
    Map<String, String> given =
        QueryParameters.parse(query(exchange), Set.of("since", "prefix", "limit", "after"));
    String prefix = given.getOrDefault("prefix", "");
    require(
        prefix.getBytes(UTF_8).length <= Limits.ID_BYTES,
        "prefix must be at most " + Limits.ID_BYTES + " bytes");
    String after = given.get("after");
    require(
        after == null || after.matches("[0-9]{1,18}(-[0-9]{1,10}){0,300}"),
        "after must be the next of an earlier page");
    List<Long> cursor =
        after == null
            ? List.of(Long.MAX_VALUE)
            : Stream.of(after.split("-")).map(Long::valueOf).toList();
    String since = given.get("since");
    var read =
        new Command.ReadHistory(
            exchange.caller().isOperator() ? null : exchange.caller().bearer(),
            since == null ? Long.MIN_VALUE : Times.parse("since", since).toEpochMilli(),
            prefix,
            cursor.getFirst(),
            QueryParameters.limit(given, HistoryRequest.USUAL_LIMIT, HistoryRequest.LARGEST_LIMIT),
            cursor.subList(1, cursor.size()));
    HistoryPage page =
        exchange.solve(When.NOW, deadline -> Objects.requireNonNull(ask(read, deadline).history()));
    return Reply.ok(page);
  }

  public Reply snapshot(Exchange exchange) {
    return Reply.ok(Map.of("snapshot", exchange.solve(When.NOW, manifest::markedSnapshot)));
  }

  public Reply snapshotAt(Exchange exchange) {
    String at = QueryParameters.parse(query(exchange), Set.of("at")).getOrDefault("at", "");
    Instant time = Times.parse("at", at);
    if (time.isAfter(Instant.now().plus(SKEW))) {
      throw new Refusal(Reason.FUTURE_SNAPSHOT, time + " has not come yet");
    }
    var find = new Command.FindSnapshot(time.toEpochMilli());
    long snapshot = exchange.solve(When.NOW, deadline -> ask(find, deadline).number());
    return Reply.ok(Map.of("snapshot", snapshot));
  }

  private Outcome ask(Command.Query query, Deadline deadline) {
    var _ = manifest.head(deadline);
    if (manifest.layout().view().level() < FormatLevel.THIRD) {
      throw new Refusal(
          Reason.CONFLICT,
          "the history of changes begins with format level 9; an operator must run `reach upgrade`");
    }
    Outcome outcome = manifest.read(query, deadline);
    manifest.markAnswered(outcome.progress().snapshot(), deadline);
    return outcome;
  }

  private static String query(Exchange exchange) {
    return Objects.requireNonNullElse(exchange.context().queryString(), "");
  }
}
