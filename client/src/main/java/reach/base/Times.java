package reach.base;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;

/// Reads the times that users give.
public final class Times {
  private static final int DATE_LENGTH = "2027-01-31".length();
  private static final int MOST_QUOTED = 60;

  private Times() {}

  /// A time with its offset, or a date, which stands for its start in UTC.
  ///
  /// @param name the option or parameter, for the message
  public static Instant parse(String name, String text) {
    try {
      if (text.matches("[0-9]{4}-.*")) {
        return text.length() == DATE_LENGTH
            ? LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant()
            : OffsetDateTime.parse(text).toInstant();
      }
    } catch (DateTimeParseException notATime) {
      // Refused below.
    }
    throw new Refusal(
        Reason.MALFORMED,
        "%s takes a time with its offset, such as 2027-01-31T23:00:00Z, or a date in UTC; got %s"
            .formatted(name, Words.quoted(text, MOST_QUOTED)));
  }
}
