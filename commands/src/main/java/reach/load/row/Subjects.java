package reach.load.row;

import java.util.Locale;
import java.util.regex.Pattern;

/// Tells words that may speak of a row's pair from those with a subject of their own. `record_type`
/// may say what happened to the pair, while `flight_type` says something of a flight. No list of
/// words is whole, so one that is in neither counts as the pair's: a needless refusal names its
/// remedy, while a removal that loads as an add leaves no sign.
final class Subjects {
  /// What a pair, its two sides, or a change to it may be called.
  static final String OF_PAIR =
      "(audience|segment|list|pair|household|user|member(ship)?|customer|contact|account"
          + "|profile|subscri(ber|ption)|consent|cookie|device|marketing|targeting|email|sms|gdpr|ccpa"
          + "|row|record|entry|item|data|meta(data)?|soft|hard|pending|auto|\\w+ly"
          + "|valid(ity)?|effective|active|change|delta|diff|sync|update|transaction|op|oper(ation)?"
          + "|activation|eligibility|retention|load|maintenance|mutation|drop"
          + "|action|event|status|state|mode|type|kind|code|flag|indicator|marker|value|field|column)s?";

  /// What a household has, does or is graded by, and no audience is called.
  static final String OF_OTHERS =
      "(product|cart|basket|bag|wish ?list|watch ?list|favou?rite|order|purchase|coupon|voucher"
          + "|card|payment|pay|tender|credit|loan|lease|mortgage|warranty|policy|licen[cs]e|password"
          + "|flight|trip|travel|travell?er|fare|route|ticket|seat|cabin|booking|stay|shipping|shipment"
          + "|visit|session|call|video|view|game|week|month|quarter|year|period|report"
          + "|party|political|affiliation|voter|marital|blood|vitamin|fuel|vehicle|dwelling|school"
          + "|tier|grade|band|rating|rank|zone|score)s?";

  private static final Pattern OWN_SUBJECT =
      Pattern.compile(
          "\\b%s(type|code|cd|id|letter|name)?\\b|(tier|grade|band|rating|party)$"
              .formatted(OF_OTHERS));

  /// These name an experiment's arms or grades, unless a letter is an `I` or a `U`.
  private static final Pattern VAGUE_SUBJECT =
      Pattern.compile("(class|level|variant|group|cohort)$");

  /// A short word may be any abbreviation, and one with a digit only numbers its column.
  private static final Pattern NO_SUBJECT = Pattern.compile(OF_PAIR + "|.{0,3}|.*\\d.*");

  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("[\\h_.$-]+|(?<=\\p{Ll})(?=\\p{Lu})");

  private static final Pattern OF_A_LOG =
      Pattern.compile("(?<!ex)change|chg|cdc|dml|delta|operation|\\b(op|action)\\b");

  private Subjects() {}

  /// In lower case, with a space between words.
  static String words(String text) {
    return BETWEEN_WORDS.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT);
  }

  /// Whether a column's name shows that these letters of its values are no changes.
  static boolean explains(String name, String letters) {
    String words = words(name);
    return !OF_A_LOG.matcher(words).find()
        && (OWN_SUBJECT.matcher(words).find()
            || (VAGUE_SUBJECT.matcher(words).find()
                && !letters.contains("I")
                && !letters.contains("U")));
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
