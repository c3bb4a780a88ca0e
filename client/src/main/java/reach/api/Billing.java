package reach.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// Which price a household pays when several of a plan's segments hold it.
public enum Billing {
  HIGHEST,
  LOWEST;

  /// The one of two prices that is billed.
  public int of(int one, int other) {
    return this == HIGHEST ? Math.max(one, other) : Math.min(one, other);
  }

  /// Its name in JSON and on the command line.
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
