package reach.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.util.List;
import java.util.regex.Pattern;

/// The `words` of a search or a selection: a text of up to eight, with spaces between.
public final class SearchWords {
  public static final int MAX_WORDS = 8;

  private static final Pattern SPACE = Pattern.compile("\\p{IsWhite_Space}");

  private SearchWords() {}

  /// The words of a text. It refuses too many, and one that no ID or name could hold.
  ///
  /// @param field names the text in a refusal
  public static List<String> split(String field, String text) {
    List<String> words = SPACE.splitAsStream(text).filter(word -> !word.isEmpty()).toList();
    require(
        words.size() <= MAX_WORDS,
        field + " must hold at most " + MAX_WORDS + " words, got " + words.size());
    for (String word : words) {
      require(UTF_8.newEncoder().canEncode(word), field + " holds half of a surrogate pair");
      require(
          word.getBytes(UTF_8).length <= IdLimits.BYTES,
          field + " holds a word of over " + IdLimits.BYTES + " bytes");
    }
    return words;
  }
}
