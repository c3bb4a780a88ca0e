package reach.load.row;

import static java.time.ZoneOffset.UTC;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.load.input.BadInput;

/// Reads the cells of a day column as days in UTC. For one thread.
final class Days {
  /// Twice the longest rule of expiry. All older pairs share one day, and so one batch.
  private static final int OLDEST_DAYS = 366;

  /// Writers put such days in place of a missing one, as with 1970-01-01 and 1900-01-01.
  private static final LocalDate FIRST = LocalDate.of(1971, 1, 1);

  private static final int BASIC_DATE_DIGITS = 8;
  private static final int SECONDS_DIGITS = 10;

  /// Seconds since 1970, or thousandths, millionths or billionths of them, for days from 2001 on.
  private static final Pattern COUNT = Pattern.compile("[1-9]\\d{9}(\\d{3}){0,3}(\\.\\d+)?");

  /// ISO's basic form of a time, as in `20270105T093000Z`.
  private static final Pattern BASIC_TIME =
      Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(?:[0-5]\\d(?:[.,]\\d+)?)?(?!\\d)");

  /// Its parts are at fixed places, as in `2027-01-05T09:30`, and its only group is the offset.
  private static final Pattern TIME =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d(?:[T ](?:[01]\\d|2[0-3]):[0-5]\\d(?::[0-5]\\d(?:[.,]\\d+)?)?"
              + " ?(?:Z|UTC|([+-]\\d\\d(?::?\\d\\d)?))?)?");

  private final Matcher time = TIME.matcher("");
  private final InstantSource clock;
  private LocalDate today;
  private String lastCell = "";
  private LocalDate lastDay;

  Days(InstantSource clock) {
    this.clock = clock;
    today = LocalDate.ofInstant(clock.instant(), UTC);
    lastDay = today;
  }

  LocalDate of(String cell) {
    if (cell.isEmpty() || !cell.equals(lastCell)) {
      lastDay = checked(cell, parse(Ids.unpadded(cell)));
      lastCell = cell;
    }
    return lastDay;
  }

  private LocalDate checked(String cell, LocalDate day) {
    // A stream outlasts the day on which it began.
    if (day.isAfter(today)) {
      today = LocalDate.ofInstant(clock.instant(), UTC);
    }
    if (day.isAfter(today.plusDays(1))) {
      throw new BadInput(
          "the day %s is after tomorrow; give the day on which the pair was seen"
              .formatted(BadInput.quote(cell)));
    }
    if (day.isBefore(FIRST)) {
      throw new BadInput("the day %s seems to stand for none".formatted(BadInput.quote(cell)));
    }
    LocalDate oldest = today.minusDays(OLDEST_DAYS);
    return day.isBefore(oldest) ? oldest : day;
  }

  private LocalDate parse(String text) {
    try {
      if (time.reset(text).matches()) {
        var date = LocalDate.of(number(text, 0, 4), number(text, 5, 7), number(text, 8, 10));
        return time.start(1) < 0
            ? date
            : date.atTime(number(text, 11, 13), number(text, 14, 16))
                .minusSeconds(ZoneOffset.of(time.group(1)).getTotalSeconds())
                .toLocalDate();
      }
      if (text.length() == BASIC_DATE_DIGITS) {
        return LocalDate.parse(text, DateTimeFormatter.BASIC_ISO_DATE);
      }
      Matcher basic = BASIC_TIME.matcher(text);
      if (basic.lookingAt()) {
        return parse(basic.replaceFirst("$1-$2-$3T$4:$5"));
      }
      if (COUNT.matcher(text).matches()) {
        long seconds = Long.parseLong(text.substring(0, SECONDS_DIGITS));
        return LocalDate.ofInstant(Instant.ofEpochSecond(seconds), UTC);
      }
    } catch (DateTimeException _) {
      throw notADay(text);
    }
    throw notADay(text);
  }

  private static int number(String text, int from, int to) {
    return Integer.parseInt(text, from, to, 10);
  }

  private static BadInput notADay(String text) {
    return new BadInput(
        "the day is %s, and must be a date such as 2027-01-05, a time such as 2027-01-05T09:30:00Z, or the seconds since 1970"
            .formatted(BadInput.quote(text)));
  }
}
