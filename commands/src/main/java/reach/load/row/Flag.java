package reach.load.row;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What a yes in a column may say about its row, going by the column's name.
enum Flag {
  /// Nothing, as the name has a subject of its own, such as `homeowner`.
  NONE("(?!)"),
  KEEPS(".*[0FN].*"),
  /// Unlike `valid` or `present`, it is never a count, so each no speaks for itself.
  CONSENTS(".*[0FN].*"),
  ENDS(".*[1TY].*"),
  /// An objection, such as `do_not_sell`. It is never a count, so each yes speaks for itself.
  OBJECTS(".*[1TY].*"),
  /// A bare name such as `status`. It is as [#EITHER], but some words end their row.
  STATE("(?=.*[0FN]).*[1TY].*"),
  /// The name does not tell which, so only a yes beside a no shows that some row has ended.
  EITHER("(?=.*[0FN]).*[1TY].*");

  private static final Pattern NAME =
      Pattern.compile(
          "(meta(data)?|attributes|properties|props|data|payload|flags|privacy)?"
              + "(is|has|row|record)?(flag|flg|ind|indicator|status"
              + "|(?<keeps>valid|enabled|live|keep|present|included?|in(segment|audience|list)|membership"
              + "|eligible|qualified|subscribed)"
              // Consent to another channel, such as `sms_consent`, says nothing of advertising.
              + "|(?<consents>(marketing|ads?|advertising|targeting|tracking|profiling|personali[sz]ation|sharing"
              + "|cookies?|gdpr|ccpa|tcf|user|customer|household|has|is){0,3}"
              + "(consent(ed)?|opt(ed)?in)(given|granted|status|state|(to|for)?(marketing|ads|advertising))?)"
              // `do_not_call` and `do_not_mail` are of other channels too.
              + "|(?<objects>(ccpa|cpra)?(donot|dont)(sell|share|track|target)((or|and)?share)?(my)?(data|(personal)?info(rmation)?)?"
              + "|limit(ed)?adtracking(enabled)?)|(?<ends>disabled|excluded?|ended|exited|left|dropped|cancell?ed|archived|revoked|void(ed)?))"
              + "(flag|flg|ind|yn)?");

  /// Yes, no and unknown. Beside any other code they are grades or counts.
  private static final Pattern ANSWERS = Pattern.compile("[1TY0FNU?-]+");

  private static final Pattern NO = Pattern.compile("(?i)no?|f(alse)?|0([.,]0+)?");
  private static final Pattern YES = Pattern.compile("(?i)[1TY]");
  private static final Pattern DENIAL =
      Pattern.compile(
          "(?i)(consent[ _-]?(status_)?)?(den(y|ied)|declined?|refused?|reject(ed)?|withdrawn|withheld)"
              + "|not?[ _-]?(consent(ed)?|given|granted|opted[ _-]?in)");

  private static final Pattern END =
      Pattern.compile("(?i)cancell?ed|terminated|disabled|excluded|withdrawn|void(ed)?");

  private final Pattern ending;

  Flag(String ending) {
    this.ending = Pattern.compile(ending);
  }

  static Flag named(String column) {
    Matcher name = NAME.matcher(Schema.plain(column));
    if (!name.matches()) {
      return NONE;
    }
    if (name.group("consents") != null) {
      return CONSENTS;
    }
    if (name.group("objects") != null) {
      return OBJECTS;
    }
    return name.group("keeps") != null ? KEEPS : name.group("ends") != null ? ENDS : STATE;
  }

  /// Whether a value is a word that ends its row, whatever the other rows say.
  boolean isDeniedBy(String value) {
    return switch (this) {
      case CONSENTS -> NO.matcher(value).matches() || KEEPS.isDeniedBy(value);
      case KEEPS -> DENIAL.matcher(value).matches() || STATE.isDeniedBy(value);
      case OBJECTS -> YES.matcher(value).matches();
      case STATE -> END.matcher(value).matches();
      case NONE, ENDS, EITHER -> false;
    };
  }

  /// Whether the name tells which answer ends a row, so that no other word hides that answer.
  boolean isTelling() {
    return this == KEEPS || this == CONSENTS || this == ENDS || this == OBJECTS;
  }

  /// @param codes the distinct first characters of the column's values, in upper case and in order
  boolean endsSomeRow(String codes) {
    return ANSWERS.matcher(codes).matches() && ending.matcher(codes).matches();
  }
}
