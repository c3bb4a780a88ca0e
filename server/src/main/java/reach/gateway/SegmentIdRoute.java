package reach.gateway;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import reach.api.Selection;

/// Tells whether a segment ever had an ID, which a search shows only while it has pairs.
record SegmentIdRoute(Backend backend) {
  Reply find(Exchange exchange) {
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
