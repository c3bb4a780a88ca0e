package reach.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.api.DigestForm.BASE64;
import static reach.api.DigestForm.BASE64URL;
import static reach.api.DigestForm.BASE64URL_UNPADDED;
import static reach.api.DigestForm.BASE64_UNPADDED;
import static reach.api.DigestForm.HEX;

import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.IdRules;

/// Reads the digests of one length in any [DigestForm], and writes them in another, without
/// allocating. An ID counts only if it is exactly what an encoder writes, so two IDs become one
/// only if they encode the same bytes. Not thread-safe.
public final class DigestText {
  /// The hexadecimal lengths of MD5, SHA-1, SHA-256 and SHA-512, which name them in every form.
  public static final List<Integer> LENGTHS = List.of(32, 40, 64, 128);

  private static final String LETTERS_AND_DIGITS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";

  /// Beside a character's six bits in [#VALUES]: the alphabet that lacks it.
  private static final int NOT_URL = 1 << 6;

  private static final int NOT_STANDARD = 1 << 7;
  private static final byte[] VALUES = values();

  /// [HexFormat] branches on each digit, which random ones make slow.
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  private static final Base64.Encoder UNPADDED = Base64.getEncoder().withoutPadding();
  private static final Base64.Encoder URL_UNPADDED = Base64.getUrlEncoder().withoutPadding();

  private final byte[] digest;
  private final byte[] unpadded;
  private final byte[] text;

  /// @param length one of [#LENGTHS]
  public DigestText(int length) {
    digest = new byte[length / 2];
    unpadded = new byte[unpaddedLength(length)];
    text = new byte[length];
  }

  /// The one of [#LENGTHS] that has a form of so many characters, or 0.
  public static int lengthOf(int characters) {
    return switch (characters) {
      case 22, 24, 32 -> 32;
      case 27, 28, 40 -> 40;
      case 43, 44, 64 -> 64;
      case 86, 88, 128 -> 128;
      default -> 0;
    };
  }

  /// The form of an ID, or null if it is no such digest. Base64 that fits both alphabets is given
  /// the standard one.
  public static @Nullable DigestForm formOf(byte[] bytes, int from, int characters) {
    int length = lengthOf(characters);
    if (length == 0) {
      return null;
    }
    if (length == characters) {
      return IdRules.isHex(bytes, from, length) ? HEX : null;
    }
    return base64FormOf(bytes, from, characters, length);
  }

  /// The same for a string.
  public static @Nullable DigestForm formOf(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return formOf(bytes, 0, bytes.length);
  }

  private static @Nullable DigestForm base64FormOf(
      byte[] bytes, int from, int characters, int length) {
    int end = from + unpaddedLength(length);
    // The last character has bits to spare, which an encoder leaves at 0.
    int spareBits = 6 * (end - from) - 4 * length;
    if ((VALUES[bytes[end - 1] & 0xFF] & ((1 << spareBits) - 1)) != 0) {
      return null;
    }
    boolean padded = from + characters > end;
    if (padded && (bytes[end] != '=' || bytes[from + characters - 1] != '=')) {
      return null;
    }
    int seen = 0;
    for (int at = from; at < end; at++) {
      seen |= VALUES[bytes[at] & 0xFF];
    }
    // A UUID with a suffix can fit the URL alphabet, and has its case folded instead.
    if (((seen & NOT_URL) != 0 && (seen & NOT_STANDARD) != 0)
        || IdRules.digestCase(bytes, from, characters) != 0) {
      return null;
    }
    if ((seen & NOT_STANDARD) == 0) {
      return padded ? BASE64 : BASE64_UNPADDED;
    }
    return padded ? BASE64URL : BASE64URL_UNPADDED;
  }

  /// Takes in a digest of this length.
  ///
  /// @param form from [#formOf]
  public void read(byte[] bytes, int from, DigestForm form) {
    if (form == HEX) {
      for (int at = 0; at < digest.length; at++) {
        int high = HexFormat.fromHexDigit(bytes[from + 2 * at]);
        digest[at] = (byte) (high << 4 | HexFormat.fromHexDigit(bytes[from + 2 * at + 1]));
      }
    } else {
      System.arraycopy(bytes, from, unpadded, 0, unpadded.length);
      boolean standard = form == BASE64 || form == BASE64_UNPADDED;
      (standard ? Base64.getDecoder() : Base64.getUrlDecoder()).decode(unpadded, digest);
    }
  }

  /// Puts the digest that was read at the start of [#text], and returns how many characters that
  /// took. Hexadecimal is in lower case.
  public int write(DigestForm form) {
    return switch (form) {
      case HEX -> writeHex();
      case BASE64 -> Base64.getEncoder().encode(digest, text);
      case BASE64URL -> Base64.getUrlEncoder().encode(digest, text);
      case BASE64_UNPADDED -> UNPADDED.encode(digest, text);
      case BASE64URL_UNPADDED -> URL_UNPADDED.encode(digest, text);
      case AS_WRITTEN, UNKNOWN -> throw new IllegalArgumentException(form + " is no encoding");
    };
  }

  private int writeHex() {
    for (int at = 0; at < digest.length; at++) {
      text[2 * at] = HEX_DIGITS[(digest[at] >> 4) & 0xF];
      text[2 * at + 1] = HEX_DIGITS[digest[at] & 0xF];
    }
    return text.length;
  }

  /// The buffer that [#write] fills. The caller may change it.
  public byte[] text() {
    return text;
  }

  /// A digest in one encoding, and any other ID as it is.
  public static byte[] converted(byte[] id, DigestForm form) {
    DigestForm written = formOf(id, 0, id.length);
    if (written == null || written == form) {
      return id;
    }
    var digest = new DigestText(lengthOf(id.length));
    digest.read(id, 0, written);
    return Arrays.copyOf(digest.text, digest.write(form));
  }

  /// The same for a string.
  public static String converted(String id, DigestForm form) {
    return formOf(id) == null ? id : new String(converted(id.getBytes(US_ASCII), form), US_ASCII);
  }

  /// A digest in each encoding, and any other ID as it is.
  public static Stream<String> everyFormOf(String id) {
    return Stream.of(DigestForm.values())
        .filter(DigestForm::converts)
        .map(form -> converted(id, form))
        .distinct();
  }

  private static int unpaddedLength(int length) {
    return (2 * length + 2) / 3;
  }

  private static byte[] values() {
    byte[] values = new byte[256];
    Arrays.fill(values, (byte) (NOT_URL | NOT_STANDARD));
    for (int value = 0; value < LETTERS_AND_DIGITS.length(); value++) {
      values[LETTERS_AND_DIGITS.charAt(value)] = (byte) value;
    }
    values['+'] = 62 | NOT_URL;
    values['/'] = 63 | NOT_URL;
    values['-'] = (byte) (62 | NOT_STANDARD);
    values['_'] = (byte) (63 | NOT_STANDARD);
    return values;
  }
}
