package reach.gateway.change;

import static reach.base.Checks.require;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.api.AllowedSegment;
import reach.api.BatchOption;
import reach.base.IdRules;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Exchange;

/// Reads the query parameters by which a request dates a batch, or says that a likely mistake is
/// meant.
public final class BatchOptions {
  public static final String DAY = "day";

  private static final Pattern DAY_PARAMETER = Pattern.compile("(^|&)day(=|&|$)");

  private BatchOptions() {}

  public static boolean isOn(BatchOption option, Exchange exchange) {
    return isOn(option.parameter(), exchange);
  }

  public static boolean isOn(String parameter, Exchange exchange) {
    String value = exchange.context().queryParam(parameter);
    require(value == null || value.matches("(?i)true|false"), parameter + " must be true or false");
    return Boolean.parseBoolean(value);
  }

  /// The day that a batch names, if any. It reads the raw query, because Javalin drops a parameter
  /// that it cannot decode, and the batch would then be dated today.
  public static @Nullable LocalDate day(Exchange exchange) {
    if (!DAY_PARAMETER.matcher(String.valueOf(exchange.context().queryString())).find()) {
      return null;
    }
    String text = String.join(",", exchange.context().queryParams(DAY));
    return date(text, "day must be given once, as a date such as 2027-01-05");
  }

  public static LocalDate date(String text, String problem) {
    require(text.length() == "2027-01-05".length(), problem);
    try {
      return LocalDate.parse(text);
    } catch (DateTimeParseException _) {
      throw new Refusal(Reason.MALFORMED, problem);
    }
  }

  /// Null if the IDs are to be taken as written.
  public static @Nullable IdRules idRules(Exchange exchange) {
    Set<String> segments = Set.copyOf(exchange.context().queryParams(AllowedSegment.PARAMETER));
    var rules = new IdRules(isOn(BatchOption.PADDED_IDS, exchange), segments);
    return isOn(BatchOption.VERBATIM_IDS, exchange) ? null : rules;
  }
}
