package reach.change;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/// A *day* is a date in UTC, as the number of days since 1970-01-01.
public final class Days {
  /// In place of a day. It is below every day that is stored.
  public static final int NONE = 0;

  private Days() {}

  public static int of(LocalDate date) {
    return Math.toIntExact(date.toEpochDay());
  }

  public static int at(Instant instant) {
    return of(LocalDate.ofInstant(instant, ZoneOffset.UTC));
  }

  public static LocalDate dateOf(int day) {
    return LocalDate.ofEpochDay(day);
  }
}
