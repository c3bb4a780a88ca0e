package reach.gateway;

import static reach.base.Checks.require;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.api.AllowedSegment;
import reach.api.BatchOption;
import reach.base.IdRules;

/// Reads the query parameters by which a request says that a likely mistake is meant.
final class BatchOptions {
  private BatchOptions() {}

  static boolean isOn(BatchOption option, Exchange exchange) {
    return isOn(option.parameter(), exchange);
  }

  static boolean isOn(String parameter, Exchange exchange) {
    String value = exchange.context().queryParam(parameter);
    require(value == null || value.matches("(?i)true|false"), parameter + " must be true or false");
    return Boolean.parseBoolean(value);
  }

  /// Null if the IDs are to be taken as written.
  static @Nullable IdRules idRules(Exchange exchange) {
    Set<String> segments = Set.copyOf(exchange.context().queryParams(AllowedSegment.PARAMETER));
    var rules = new IdRules(isOn(BatchOption.PADDED_IDS, exchange), segments);
    return isOn(BatchOption.VERBATIM_IDS, exchange) ? null : rules;
  }
}
