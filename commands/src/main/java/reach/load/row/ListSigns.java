package reach.load.row;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.Input;

/// What the lists of one export have shown of their separator. A cell with one segment shows none
/// of its own, so a comma in that segment's ID is told from a separator only by the other rows, in
/// whichever part they are. Thread-safe, and the order of the signs does not matter.
public final class ListSigns {
  /// Counters, stamps, the groups of a UUID, and the values of partitions.
  private static final Pattern OF_ONE_PART =
      Pattern.compile("=[^/]*(?=/)|\\p{XDigit}*\\d\\p{XDigit}*|(?<=-)\\p{XDigit}{4}(?=-)");

  private record Split(char separator, String cell) {}

  /// Why each of these characters may be part of an ID.
  private final Map<Character, String> doubts = new ConcurrentHashMap<>();

  private volatile @Nullable Split split;

  /// The same for all parts of an export. Pipes have numbers for names, and are no parts.
  public static String exportOf(Input input) {
    return input instanceof Input.Stored
        ? OF_ONE_PART.matcher(input.name()).replaceAll("#")
        : input.name();
  }

  /// Notes that a cell which is not in brackets is split at a separator.
  void splitAt(char separator, String cell) {
    if (!splitsAt(separator)) {
      noteSplit(new Split(separator, cell));
    }
  }

  /// Notes that a cell with this character need not be a list.
  void doubt(char separator, String reason) {
    if (!doubts.containsKey(separator)) {
      noteDoubt(separator, reason);
    }
  }

  public boolean splitsAt(char separator) {
    Split first = split;
    return first != null && first.separator == separator;
  }

  private synchronized void noteSplit(Split next) {
    Split first = split;
    if (first != null && first.separator != next.separator) {
      throw new BadInput(
          ("the parts of one export have lists with both %s and %s, as in %s and %s; load the"
                  + " files one by one, or pass --list-separator if the other is part of IDs")
              .formatted(
                  BadInput.quote(first.separator),
                  BadInput.quote(next.separator),
                  BadInput.quote(first.cell),
                  BadInput.quote(next.cell)));
    }
    String reason = doubts.get(next.separator);
    if (reason != null) {
      throw twoReadings(next, reason);
    }
    split = next;
  }

  private synchronized void noteDoubt(char separator, String reason) {
    Split first = split;
    if (first != null && first.separator == separator) {
      throw twoReadings(first, reason);
    }
    doubts.put(separator, reason);
  }

  private static BadInput twoReadings(Split split, String reason) {
    return new BadInput(
        ("%s could be one segment or several, since other lists of the export %s; write every list"
                + " in brackets, or pass --list-separator %s to split it")
            .formatted(BadInput.quote(split.cell), reason, BadInput.quote(split.separator)));
  }
}
