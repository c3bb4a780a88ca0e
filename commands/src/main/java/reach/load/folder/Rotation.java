package reach.load.folder;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/// Finds signs that a counter in files' names falls with time. Most writers count up, but one that
/// rotates its files gives the oldest the highest number, or goes round in a circle.
final class Rotation {
  private static final Pattern AFTER_A_WORD = Pattern.compile(".*\\D\\.");

  /// Dask names its parts so.
  private static final Pattern OF_PARTS = Pattern.compile("(.*/)?part\\.");

  /// Parts that are written or copied together end in any order within this.
  private static final Duration TOGETHER = Duration.ofHours(1);

  private static final Duration PADDED_PARTS_TOGETHER = Duration.ofMinutes(10);
  private static final Duration PARTS_TOGETHER = Duration.ofMinutes(1);
  private static final Duration AT_ONCE = Duration.ofSeconds(2);

  private Rotation() {}

  /// Whether they are numbered as in `changes.1.csv` or `changes.csv.1`.
  ///
  /// @param before the text in front of the counter
  /// @param numbers as they are written, from the lowest
  static boolean showsInNames(String before, List<String> numbers) {
    boolean beginsAtOnce = new BigInteger(numbers.getFirst()).compareTo(BigInteger.ONE) <= 0;
    return before.endsWith(".")
        && !OF_PARTS.matcher(before).matches()
        && !arePadded(numbers)
        && numbers.getFirst().length() <= 3
        && (beginsAtOnce || AFTER_A_WORD.matcher(before).matches());
  }

  /// Whether the files' times go back far at one step, or at every step.
  ///
  /// @param times in the order of the numbers
  static boolean showsInTimes(List<Instant> times, List<String> numbers) {
    boolean neverRise = true;
    boolean fallClearly = times.size() > 2 && !arePadded(numbers);
    for (int at = 1; at < times.size(); at++) {
      if (times.get(at).plus(TOGETHER).isBefore(times.get(at - 1))) {
        return true;
      }
      neverRise &= !times.get(at).isAfter(times.get(at - 1));
      fallClearly &= times.get(at).plus(AT_ONCE).isBefore(times.get(at - 1));
    }
    Duration slack = arePadded(numbers) ? PADDED_PARTS_TOGETHER : PARTS_TOGETHER;
    return fallClearly || (neverRise && times.getLast().plus(slack).isBefore(times.getFirst()));
  }

  private static boolean arePadded(List<String> numbers) {
    return numbers.getFirst().matches("0\\d+");
  }
}
