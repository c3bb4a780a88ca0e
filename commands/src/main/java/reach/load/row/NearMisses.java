package reach.load.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.api.DigestText;
import reach.base.IdRules;
import reach.base.Recodings;
import reach.base.Uuids;
import reach.load.input.BadInput;

/// Finds an ID that nearly has a strict shape, in an input where another has it exactly. A tool
/// that drops or replaces some characters leaves the IDs without them whole, and so gives both.
final class NearMisses {
  private static final Pattern SHORT_UUID =
      Pattern.compile("(?=.*[a-fA-F])\\p{XDigit}{1,8}(?:-\\p{XDigit}{1,4}){3}-\\p{XDigit}{1,12}");
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}|[\\w-]+={0,2}");
  private static final Pattern RANDOM = Pattern.compile("(?=.*[a-z])(?=.*[A-Z])(?=.*\\d).*");
  private static final Pattern SPACED_ADDRESS =
      Pattern.compile("[\\w.'-]+ [\\w.+-]+@[\\w-]+\\.[\\w.-]+");

  private static final String JOINERS = "-_.:|/~#@";

  /// The longest ID that is looked up by its length.
  private static final int LONGEST = 160;

  /// By an ID's length, the shapes that it may have or be near to.
  private static final int[][] SHAPES_OF_LENGTH = new int[LONGEST + 1][];

  private static final List<Shape> SHAPES = shapes();

  static {
    for (int length = 0; length <= LONGEST; length++) {
      int characters = length;
      SHAPES_OF_LENGTH[length] =
          IntStream.range(0, SHAPES.size())
              .filter(
                  at ->
                      SHAPES.get(at).shortest <= characters && characters <= SHAPES.get(at).longest)
              .toArray();
    }
  }

  /// @param shortest of the IDs that have it or are near to it
  private record Shape(
      String name, int shortest, int longest, Predicate<String> has, Predicate<String> isNear) {}

  /// By shape, the first ID of each sort.
  private final @Nullable String[] whole = new String[SHAPES.size()];

  private final @Nullable String[] near = new String[SHAPES.size()];

  private static List<Shape> shapes() {
    List<Shape> shapes = new ArrayList<>();
    for (int length : List.of(32, 40, 56, 64, 96, 128)) {
      shapes.add(
          new Shape(
              "a digest of %d hexadecimal digits".formatted(length),
              length - length / 16,
              length + 2,
              id -> id.length() == length && isNearlyHex(id, 0),
              id -> !(id.length() == length && isHex(id)) && isNearlyHex(id, 2)));
    }
    for (int length : List.of(24, 28, 44, 88)) {
      shapes.add(
          new Shape(
              "a digest of %d characters of Base64".formatted(length),
              length - length / 8,
              length,
              id -> id.length() == length && id.endsWith("=") && isDigest(id),
              id -> id.endsWith("=") && !isDigest(id) && isBrokenBase64(id)));
    }
    for (int length : List.of(43, 86)) {
      shapes.add(
          new Shape(
              "a digest of %d characters of Base64".formatted(length),
              length,
              length + length / 2,
              id -> id.length() == length && isDigest(id) && RANDOM.matcher(id).matches(),
              id -> isEscapedDigest(id, length)));
    }
    shapes.add(
        new Shape(
            "a UUID",
            Uuids.BARE,
            Uuids.DASHED,
            Uuids::isDashed,
            id ->
                id.length() < Uuids.DASHED
                    && id.indexOf('-') > 0
                    && SHORT_UUID.matcher(id).matches()));
    shapes.add(
        new Shape(
            "an address",
            1,
            LONGEST,
            id -> id.indexOf('@') > 0 && id.indexOf(' ') < 0,
            id -> id.indexOf(' ') > 0 && SPACED_ADDRESS.matcher(id).matches()));
    return List.copyOf(shapes);
  }

  private static boolean isHex(String id) {
    return IdRules.isHex(id.getBytes(ISO_8859_1), 0, id.length());
  }

  private static boolean isDigest(String id) {
    return DigestText.formOf(id) != null;
  }

  /// Whether it is hexadecimal, and not just decimal, but for a few signs. One that joins two parts
  /// makes it another kind of ID.
  private static boolean isNearlyHex(String id, int mostSigns) {
    int signs = 0;
    boolean hasLetter = false;
    for (int at = 0; at < id.length() && signs <= mostSigns; at++) {
      char next = id.charAt(at);
      if (HexFormat.isHexDigit(next)) {
        hasLetter |= next > '9';
      } else if (Character.isLetter(next)
          || (at > 0 && at < id.length() - 1 && JOINERS.indexOf(next) >= 0)) {
        return false;
      } else {
        signs++;
      }
    }
    return hasLetter && signs <= mostSigns;
  }

  /// Base64 of another number of bytes is another kind of ID.
  private static boolean isBrokenBase64(String id) {
    return (id.length() % 4 != 0 || !BASE64.matcher(id).matches())
        && id.chars().filter(Character::isLetterOrDigit).count() >= id.length() * 3L / 4;
  }

  private static boolean isEscapedDigest(String id, int length) {
    if (id.indexOf(' ') < 0 && id.indexOf('%') < 0 && id.indexOf('\\') < 0 && id.indexOf('&') < 0) {
      return false;
    }
    String plain = Recodings.unescaped(id);
    return plain.length() == length
        && id.chars().filter(next -> next == ' ').count() < length / 10
        && isDigest(plain)
        && RANDOM.matcher(plain).matches();
  }

  /// Returns what is wrong, once the input has shown both.
  @Nullable String add(String id) {
    for (int at : SHAPES_OF_LENGTH[id.length() > LONGEST ? 0 : id.length()]) {
      Shape shape = SHAPES.get(at);
      if (whole[at] == null && shape.has.test(id)) {
        whole[at] = id;
      } else if (near[at] == null && shape.isNear.test(id)) {
        near[at] = id;
      }
      String sound = whole[at];
      String changed = near[at];
      if (sound != null && changed != null) {
        return "the household %s, of %d characters, is nearly %s, as %s is, so a tool may have dropped or replaced some, such as leading zeros or a +; fix the export"
            .formatted(
                BadInput.quote(changed), changed.length(), shape.name, BadInput.quote(sound));
      }
    }
    return null;
  }
}
