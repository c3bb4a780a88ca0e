package reach.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Finds a digest or an address under one encoding too many, by taking that encoding off.
public final class Recodings {
  /// A character's code as URLs, JSON and HTML write it, a character after backslashes, or the
  /// space that stands for a plus in a query.
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?:%(?:25)*|\\\\+u00|&#x(?=\\p{XDigit}{2};))(\\p{XDigit}{2});?|&#0?(\\d\\d);|\\\\+([/+=])| ");

  private static final Pattern PADDED_DIGEST =
      Pattern.compile("[\\w+/-]{22}==|[\\w+/-]{27}=|[\\w+/-]{43}=|[\\w+/-]{86}==");
  private static final Pattern ADDRESS = Pattern.compile("[\\w.+'-]+@[\\w-]+\\.[\\w.-]+");

  /// So many bytes of a digest are never all hexadecimal digits by chance.
  private static final int TEXT_BYTES = 30;

  private static final Pattern HEX_TEXT = Pattern.compile("(?!\\d+$)\\p{XDigit}+");
  private static final Pattern BASE64_OF_TEXT = Pattern.compile("[A-Za-z0-9]{43,}={0,2}");

  private Recodings() {}

  /// The ID with a character in place of each escape.
  public static String unescaped(String id) {
    return ESCAPE.matcher(id).replaceAll(escape -> Matcher.quoteReplacement(meaningOf(escape)));
  }

  private static String meaningOf(MatchResult escape) {
    if (escape.group(1) != null) {
      return Character.toString(HexFormat.fromHexDigits(escape.group(1)));
    }
    if (escape.group(2) != null) {
      return Character.toString(Integer.parseInt(escape.group(2)));
    }
    return escape.group(3) == null ? "+" : escape.group(3);
  }

  /// A phrase may end in an address, so spaces count only in a digest.
  static boolean isEscaped(String id) {
    String plain = unescaped(id);
    return !plain.equals(id)
        && (PADDED_DIGEST.matcher(plain).matches()
            || (id.indexOf(' ') < 0 && ADDRESS.matcher(plain).matches()));
  }

  /// Whether an ID encodes a digest's hexadecimal digits, in Base64 or in hexadecimal again.
  static boolean encodesDigits(byte[] bytes, int from, int length) {
    if (length < 43 || !mayEncodeDigits(bytes, from)) {
      return false;
    }
    String id = new String(bytes, from, length, ISO_8859_1);
    byte[] text;
    if (length >= 2 * DigestCases.SHORTEST && IdRules.isHex(bytes, from, length)) {
      text = HexFormat.of().parseHex(id, 0, 2 * TEXT_BYTES);
    } else if (BASE64_OF_TEXT.matcher(id).matches()) {
      text = Base64.getDecoder().decode(id.substring(0, TEXT_BYTES / 3 * 4));
    } else {
      return false;
    }
    return HEX_TEXT.matcher(new String(text, ISO_8859_1)).matches();
  }

  /// In both encodings, every fourth character holds the top bits of a byte.
  private static boolean mayEncodeDigits(byte[] bytes, int from) {
    boolean may = true;
    for (int at = from; at < from + 16; at += 4) {
      may &= "346MNOQRYZ".indexOf(bytes[at]) >= 0;
    }
    return may;
  }
}
