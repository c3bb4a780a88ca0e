package reach.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Finds IDs that a file format or a tool has probably changed. IDs are compared byte for byte, so
/// such an ID would split one household in two or merge many, for good.
public final class IdRules {
  /// What may have happened to an ID. The first that matches is reported.
  public enum Artifact {
    PADDING("has spaces around it", "\\h.*|.*\\h"),
    CONTROL_CHARACTER(
        "has a control character or an invisible one",
        ".*[\\p{Cc}\\u200B\\uFEFF].*|[\\p{Cf}&&[^\\x{10000}-\\x{10FFFF}]].*"
            + "|.*[\\u200E\\u200F\\u202A-\\u202E\\u2060-\\u2069]"),
    REPLACEMENT_CHARACTER("has the mark of a failed conversion, U+FFFD", ".*\\uFFFD.*"),
    NULL_MARKER(
        "looks like a marker for a missing value",
        "\\\\{1,2}N|(?i:null|n/a|[<(\\[](?:null|na|nil)[>)\\]])|NA|NaN|nan|NaT|None|nil|undefined"
            + "|-?(?:inf|Inf|Infinity)|[-?.]|_+(?:NULL|(?:HIVE_)?DEFAULT_PARTITION)_+"
            + "|\\u1D3A\\u1D41\\u1D38\\u1D38",
        "[?.*]+"),
    QUOTES(
        "is wrapped in quotes",
        // As in "a", ="a", b'a', UUID('a') and np.int64(1); then a quote that is never closed.
        "(?:[=bruNLxX\\\\]?(?:\"[^\"]*\"|'[^']*')|\"\".*\"\"|`[^`]*`|[\\u2018\\u201C\\u201E].*"
            + "[\\u2019\\u201C\\u201D])|[\\w.]+\\([\"'].*[\"']\\)|np\\.\\w+\\(.*\\)|'\\d+|=?\"[^\"]*"),
    TEXT_GUARD(
        "starts with the apostrophe that keeps a spreadsheet's cell text", "'[-+=@].*", "'\\S+"),
    BRACKETS(
        "is wrapped in brackets, or is part of a list",
        "\\[[^\\]]*\\]+|\\{[^}]*}+|\\([^)]*\\)|[\\[{(][^\\]})]*|[^\\[{(]*[\\]})]"),
    PRINTED_OBJECT(
        "looks like a list or an object as a program printed it",
        "(?:set|frozenset|list|array|c|character|integer|numeric|List|Set|Vector|WrappedArray"
            + "|ArraySeq|ArrayBuffer|Some|Row|ObjectI[dD]|bytearray)\\(.*\\)|Optional\\[.*\\]"
            + "|System\\.\\w+\\[\\]|[\\w.]+`\\d\\[.*\\]|<.* at 0x\\p{XDigit}+>",
        // Any name around a value, as in Binary(7), and what stands for bytes that are not shown.
        "(?:new )?[A-Za-z_][\\w.$:]*[(\\[{](?=.*[\\d'\"]).*[)\\]}]|#?<[^<>]*>|\\d+ bytes"),
    SHORTENED("ends in dots, as if it was cut to a width", "(?!)", "\\S{8,}(?:\\.{3}|\\u2026)"),
    BYTES_PREFIX(
        "is a digest with the prefix that a database puts before bytes",
        "(?:0[xX]|\\\\{1,2}x)\\p{XDigit}{32,}"),
    ESCAPE("ends in a backslash, as if that escaped a delimiter", ".*\\\\"),
    SPREADSHEET_VALUE(
        "looks like a value that a spreadsheet or a data frame rewrote",
        // As in 1.23457E+11, 1.0E9, 1234.0, 1,234, 5-Jan, #REF! and a column that is too narrow.
        "-?(?:\\d(?:[.,]\\d+)?[Ee]\\+\\d+|\\d[.,]\\d+[Ee]-?\\d+|\\d+[.,]0+"
            + "|\\d{1,3}(?:[,'\\h]\\d{3})+(?:\\.0+)?)"
            // Points between thousands, unless it is an IP address; and full-width digits.
            + "|(?!\\d+(?:\\.(?:1\\d\\d|2[0-4]\\d|25[0-5])){3}$)[1-9]\\d{0,2}(?:\\.\\d{3})+"
            + "|[\\uFF10-\\uFF19]+"
            + "|\\d\\d?-(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)"
            + "|#(?:N/A|[A-Z/0]+[!?]|##+)"),
    RULE_LINE("looks like a line drawn under a header", ":?-[-+]+:?|==+"),
    MASK("looks masked", "(?!)", ".*[*\\u2022\\u25CF\\u2588]{2}.*"),
    /// [IdRules#inHousehold] finds this and the next two, since a segment may be named so.
    ESCAPED("is a digest or an address with escapes, such as %2B, \\/ or a space for +", "(?!)"),
    ENCODED_DIGITS("encodes a digest's hexadecimal digits, and not its bytes", "(?!)"),
    CHECKSUM_LINE(
        "is a whole line of a program such as sha256sum, and not its digest alone", "(?!)");

    private final String description;
    private final Pattern inSegment;
    private final Pattern inHousehold;

    Artifact(String description, String inAny) {
      this(description, inAny, "(?!)");
    }

    /// @param inHousehold further forms, which people may well give the name of a segment
    Artifact(String description, String inAny, String inHousehold) {
      this.description = description;
      this.inSegment = Pattern.compile(inAny, Pattern.DOTALL);
      this.inHousehold = Pattern.compile(inAny + "|" + inHousehold, Pattern.DOTALL);
    }

    /// @param role `segment` or `household`
    public String describe(String role, String id) {
      String shown = Words.visible(Words.quoted(id, QUOTED_CHARACTERS));
      return "the %s %s %s".formatted(role, shown, description);
    }
  }

  /// As GNU's programs write it, and as OpenSSL and BSD's do.
  private static final Pattern DIGEST_AND_SOURCE =
      Pattern.compile("\\p{XDigit}{32,} (?:-|[ *]\\S.*)|[\\w/-]* ?\\(.*\\) ?= \\p{XDigit}{32,}");

  private static final Artifact[] ARTIFACTS = Artifact.values();
  private static final int QUOTED_CHARACTERS = 60;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long TOP_BITS = EACH_BYTE << 7;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final boolean[] STARTS_ARTIFACT = setOf(" \"'`[{(<#\\=-_:?.*");
  private static final boolean[] ENDS_ARTIFACT = setOf(" \"']})\\.");
  private static final boolean[] STARTS_NULL_WORD = setOf("nNuiI");
  private static final int LONGEST_NULL_WORD = "undefined".length();
  private static final int LONGEST_DATE = "25-Dec".length();

  private final boolean allowsPadding;
  private final Set<String> allowedSegments;

  public IdRules() {
    this(false, Set.of());
  }

  /// @param allowsPadding whether spaces around an ID are meant
  /// @param allowedSegments those that are meant as they are written
  public IdRules(boolean allowsPadding, Set<String> allowedSegments) {
    this.allowsPadding = allowsPadding;
    this.allowedSegments = Set.copyOf(allowedSegments);
  }

  /// What is wrong with a segment's ID, which is valid UTF-8 and not empty.
  public @Nullable Artifact inSegment(byte[] bytes, int from, int length) {
    return inAny(bytes, from, length, /* isSegment= */ true);
  }

  private @Nullable Artifact inAny(byte[] bytes, int from, int length, boolean isSegment) {
    if (isOrdinary(bytes, from, length)) {
      return null;
    }
    return byRules(bytes, from, length, isSegment);
  }

  private @Nullable Artifact byRules(byte[] bytes, int from, int length, boolean isSegment) {
    String id = new String(bytes, from, length, UTF_8);
    Artifact found = isSegment && allowedSegments.contains(id) ? null : in(id, isSegment);
    return found == Artifact.PADDING && allowsPadding ? null : found;
  }

  /// The same for a household's ID.
  public @Nullable Artifact inHousehold(byte[] bytes, int from, int length) {
    if (Recodings.encodesDigits(bytes, from, length)) {
      return Artifact.ENCODED_DIGITS;
    }
    if (digestCase(bytes, from, length) != 0) {
      return null;
    }
    if (!hasSign(bytes, from, from + length)) {
      return inAny(bytes, from, length, /* isSegment= */ false);
    }
    if (isChecksumLine(bytes, from, length)) {
      return Artifact.CHECKSUM_LINE;
    }
    String id = new String(bytes, from, length, UTF_8);
    if (Recodings.isEscaped(id)) {
      return Artifact.ESCAPED;
    }
    return id.contains("**")
        ? byRules(bytes, from, length, /* isSegment= */ false)
        : inAny(bytes, from, length, /* isSegment= */ false);
  }

  /// Whether it may have a space, a star, or the start of an escape.
  private static boolean hasSign(byte[] bytes, int from, int end) {
    long signs = 0;
    if (end - from < Long.BYTES) {
      for (int at = from; at < end; at++) {
        signs |= bytes[at] <= '*' ? 1 : 0;
      }
      return signs != 0;
    }
    for (int at = from; at < end; at += Long.BYTES) {
      long word = (long) WORD.get(bytes, Math.min(at, end - Long.BYTES));
      signs |= within(word, ' ', '*') | within(word, '\\', '\\');
    }
    return signs != 0;
  }

  /// A digest or UUID in lower case, and any other ID as it is.
  public static String foldDigest(String id) {
    return isDigest(id) ? id.toLowerCase(Locale.ROOT) : id;
  }

  /// The same, in upper case.
  public static String raiseDigest(String id) {
    return isDigest(id) ? id.toUpperCase(Locale.ROOT) : id;
  }

  private static boolean isChecksumLine(byte[] bytes, int from, int length) {
    if (length > DigestCases.SHORTEST) {
      for (int at = from; at < from + length; at++) {
        if (bytes[at] == ' ') {
          return DIGEST_AND_SOURCE.matcher(new String(bytes, from, length, UTF_8)).matches();
        }
      }
    }
    return false;
  }

  private static boolean isDigest(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return digestCase(bytes, 0, bytes.length) != 0;
  }

  /// The rules themselves, which are too slow to run on every ID.
  static @Nullable Artifact in(String id, boolean isSegment) {
    for (Artifact artifact : ARTIFACTS) {
      if ((isSegment ? artifact.inSegment : artifact.inHousehold).matcher(id).matches()) {
        return artifact;
      }
    }
    return null;
  }

  /// The cases of the letters in a digest or UUID, as in [DigestCases#at]. It is 0 for any other
  /// ID, such as a decimal number.
  public static int digestCase(byte[] bytes, int from, int length) {
    if (length < DigestCases.SHORTEST) {
      return 0;
    }
    long lower = 0;
    long upper = 0;
    int end = from + length;
    for (int at = from; at < end; at += Long.BYTES) {
      long word = (long) WORD.get(bytes, Math.min(at, end - Long.BYTES));
      long small = within(word, 'a', 'f');
      long capitals = within(word, 'A', 'F');
      if (((small | capitals | within(word, '0', '9') | within(word, '-', '-')) & ~word)
          != TOP_BITS) {
        return 0;
      }
      lower |= small;
      upper |= capitals;
    }
    return (lower == 0 ? 0 : DigestCases.LOWER) | (upper == 0 ? 0 : DigestCases.UPPER);
  }

  /// Whether an ID of eight bytes or more has only hexadecimal digits.
  public static boolean isHex(byte[] bytes, int from, int length) {
    int end = from + length;
    for (int at = from; at < end; at += Long.BYTES) {
      long word = (long) WORD.get(bytes, Math.min(at, end - Long.BYTES));
      if (((within(word, 'a', 'f') | within(word, 'A', 'F') | within(word, '0', '9')) & ~word)
          != TOP_BITS) {
        return false;
      }
    }
    return true;
  }

  /// Whether an ID is the hexadecimal digits of a hash.
  public static boolean isHexDigest(String id) {
    return DigestCases.isHashLength(id.length()) && id.chars().allMatch(HexFormat::isHexDigit);
  }

  /// Puts a digest or UUID in [DigestCases#LOWER] or [DigestCases#UPPER] case, in place.
  public static void putInCase(int letterCase, byte[] bytes, int from, int length) {
    // Of its characters only the letters have bit 6, and only capitals lack bit 5.
    long toRaise = letterCase == DigestCases.UPPER ? EACH_BYTE << 6 : 0;
    int end = from + length;
    for (int next = from; next < end; next += Long.BYTES) {
      int at = Math.min(next, end - Long.BYTES);
      long word = (long) WORD.get(bytes, at);
      WORD.set(bytes, at, (word | (EACH_BYTE << 5)) ^ ((word & toRaise) >> 1));
    }
  }

  /// Sets the top bit of each of eight ASCII characters that is in a range.
  private static long within(long word, char first, char last) {
    return (word + (0x80 - first) * EACH_BYTE) & ~(word + (0x7F - last) * EACH_BYTE) & TOP_BITS;
  }

  /// A quick test that passes nearly every real ID, and none that a rule matches.
  private static boolean isOrdinary(byte[] bytes, int from, int length) {
    int end = from + length;
    int first = bytes[from] & 0xFF;
    if (ENDS_ARTIFACT[bytes[end - 1] & 0xFF] || !isPrintableAscii(bytes, from, end)) {
      return false;
    }
    int digits = first == '-' && length > 1 ? from + 1 : from;
    if (isDigit(bytes[digits])) {
      return !mayBeRewrittenNumber(bytes, digits, end);
    }
    return !STARTS_ARTIFACT[first]
        && !(STARTS_NULL_WORD[first] && length <= LONGEST_NULL_WORD && !isDigit(bytes[end - 1]));
  }

  private static boolean mayBeRewrittenNumber(byte[] bytes, int from, int end) {
    int at = from;
    while (at < end && isDigit(bytes[at])) {
      at++;
    }
    return at + 1 < end
        && switch (bytes[at]) {
          case '.', ',', '\'', ' ' -> true;
          case 'e', 'E' -> bytes[at + 1] == '+';
          case 'x', 'X' -> end - at > DigestCases.SHORTEST;
          case '-' -> end - from <= LONGEST_DATE && !isDigit(bytes[end - 1]);
          default -> false;
        };
  }

  /// Tests eight bytes at a time: a byte's top bit is set if it is below a space or above a tilde.
  private static boolean isPrintableAscii(byte[] bytes, int from, int end) {
    long outside = 0;
    if (end - from < Long.BYTES) {
      for (int at = from; at < end; at++) {
        outside |= (bytes[at] - ' ') | ('~' - bytes[at]);
      }
      return outside >= 0;
    }
    for (int at = from; at < end; at += Long.BYTES) {
      long word = (long) WORD.get(bytes, Math.min(at, end - Long.BYTES));
      outside |= (word - ' ' * EACH_BYTE) | (word + EACH_BYTE) | word;
    }
    return (outside & TOP_BITS) == 0;
  }

  private static boolean isDigit(byte next) {
    return next >= '0' && next <= '9';
  }

  private static boolean[] setOf(String characters) {
    boolean[] set = new boolean[256];
    characters.chars().forEach(character -> set[character] = true);
    return set;
  }
}
