package reach.load.text;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;

/// Tells the apostrophe that keeps a spreadsheet's cell text from one that is part of it, for the
/// cells of one file. The commands' CSV puts one before every cell that starts with no letter.
final class Apostrophes {
  private static final Pattern GUARDED = Pattern.compile("'\\P{L}");
  private static final Pattern YEAR = Pattern.compile("'\\d\\d\\b");
  private static final Pattern DECADE = Pattern.compile("'\\d0'?s\\b");

  /// As in `'96 Olympics` and `'24' fans`.
  private static final Pattern YEAR_OR_QUOTE =
      Pattern.compile("'\\d\\d |'0\\d\\b|'[^-+=@'].*'(?!\\p{L})");

  private final @Nullable Boolean chosen;
  private final boolean isListing;
  private boolean hasGuards;
  private boolean lacksGuards;
  private @Nullable String doubtful;
  private @Nullable String mayBeYear;

  /// @param chosen whether the user has said that they are guards
  /// @param isListing whether the header is that of `reach segments --csv`
  Apostrophes(@Nullable Boolean chosen, boolean isListing) {
    this.chosen = chosen;
    this.isListing = isListing;
  }

  static String unguarded(String cell) {
    return GUARDED.matcher(cell).lookingAt() ? cell.substring(1) : cell;
  }

  /// What a cell stands for.
  String read(String cell) {
    if (cell.isEmpty() || Character.isLetter(cell.codePointAt(0))) {
      return cell;
    }
    String bare = unguarded(cell);
    if (chosen != null) {
      return chosen ? bare : cell;
    }
    boolean isDecade = DECADE.matcher(cell).lookingAt();
    if (bare.equals(cell)) {
      lacksGuards = true;
    } else if (isDecade || YEAR_OR_QUOTE.matcher(cell).lookingAt()) {
      if (!isListing && !isDecade) {
        throw twoReadings(cell);
      }
      doubtful = cell;
      return isListing ? bare : cell;
    } else {
      hasGuards = true;
      mayBeYear = YEAR.matcher(cell).lookingAt() ? cell : mayBeYear;
    }
    return bare;
  }

  /// Refuses a file whose other cells speak against the way in which a doubtful one was read.
  void finish() {
    if (mayBeYear != null && lacksGuards && !isListing) {
      throw twoReadings(mayBeYear);
    }
    if (doubtful != null && (isListing ? lacksGuards : hasGuards)) {
      throw twoReadings(doubtful);
    }
  }

  private static BadInput twoReadings(String cell) {
    return new BadInput(
        ("the apostrophe of %s may be part of it, or only keep a spreadsheet's cell text; pass"
                + " --apostrophes to keep such marks, or --no-apostrophes to drop them")
            .formatted(BadInput.quote(cell)));
  }
}
