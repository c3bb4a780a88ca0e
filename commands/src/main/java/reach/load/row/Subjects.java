package reach.load.row;

import java.util.Locale;
import java.util.regex.Pattern;

/// Tells words that may speak of a row's pair from those with a subject of their own. `record_type`
/// may say what happened to the pair, while `flight_type` says something of a flight.
final class Subjects {
  /// What a pair, its two sides, or a change to it may be called.
  static final String OF_PAIR =
      "(audience|segment|list|pair|household|user|member(ship)?|customer|contact|account"
          + "|profile|subscri(ber|ption)|consent|cookie|device|marketing|targeting|email|sms|gdpr|ccpa"
          + "|row|record|entry|item|data|meta(data)?|soft|hard|pending|auto|\\w+ly"
          + "|valid(ity)?|effective|active|change|delta|diff|sync|update|transaction|op|oper(ation)?"
          + "|activation|eligibility|retention|load|maintenance|mutation|drop"
          + "|action|event|status|state|mode|type|kind|code|flag|indicator|marker|value|field|column)s?";

  /// A short word may be any abbreviation, and one with a digit only numbers its column.
  private static final Pattern NO_SUBJECT = Pattern.compile(OF_PAIR + "|.{0,3}|.*\\d.*");

  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("[\\h_.$-]+|(?<=\\p{Ll})(?=\\p{Lu})");

  private static final Pattern OF_A_LOG =
      Pattern.compile("(?<!ex)change|chg|cdc|dml|operation|\\bop\\b");

  private Subjects() {}

  /// In lower case, with a space between words.
  static String words(String text) {
    return BETWEEN_WORDS.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT);
  }

  /// Whether one word is that of a log of changes, or all may be of the pair. A name may have been
  /// written with no gaps.
  static boolean lacksOwn(String name) {
    return OF_A_LOG.matcher(words(name)).find()
        || BETWEEN_WORDS
            .splitAsStream(name)
            .map(word -> word.toLowerCase(Locale.ROOT).replaceFirst("(?<=..)(type|code|flag)$", ""))
            .allMatch(NO_SUBJECT.asMatchPredicate());
  }
}
