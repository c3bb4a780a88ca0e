package reach.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import reach.api.HistoryPage;
import reach.base.Words;

/// Words the entries of the history.
final class HistoryText {
  /// Any less would name the snapshot before the entry's.
  private static final DateTimeFormatter MILLISECONDS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private HistoryText() {}

  static String time(HistoryPage.Entry entry) {
    return MILLISECONDS.format(entry.time());
  }

  /// For the middle of a sentence.
  static String inWords(HistoryPage.Entry entry) {
    return "%s by %s at %s (%s)"
        .formatted(entry.action(), Words.visible(entry.token()), time(entry), what(entry));
  }

  static String what(HistoryPage.Entry entry) {
    List<String> parts = new ArrayList<>();
    if (entry.segments() != null) {
      parts.add(AnswerText.count(entry.segments(), "segment"));
    }
    if (entry.pairs() != null) {
      parts.add(AnswerText.count(entry.pairs(), entry.batches() == null ? "pair" : "row"));
    }
    List<String> prefixes = requireNonNullElse(entry.prefixes(), List.of(""));
    if (!prefixes.contains("")) {
      parts.add("under " + String.join(" ", prefixes));
    }
    if (entry.detail() != null) {
      parts.add(entry.detail());
    }
    return Words.visible(String.join(", ", parts));
  }
}
