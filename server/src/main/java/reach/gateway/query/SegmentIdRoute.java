package reach.gateway.query;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import reach.api.Selection;
import reach.gateway.change.ChosenSegments;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.Reply;

/// Tells whether a segment ever had an ID, which a search shows only while it has pairs.
public record SegmentIdRoute(Backend backend) {
  public Reply find(Exchange exchange) {
    String id = Search.parseId(requireNonNullElse(exchange.context().queryString(), ""));
    boolean known =
        exchange.caller().scope().covers(id)
            && ChosenSegments.find(
                    new Selection(List.of(), List.of(id)), backend, exchange.deadline())
                .unknownIds()
                .isEmpty();
    return Reply.ok(Map.of("known", known));
  }
}
