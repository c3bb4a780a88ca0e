package reach.base;

import java.util.Optional;
import java.util.regex.Pattern;

/// A UUID is written with its dashes or without, and then looks like an MD5 digest.
public final class Uuids {
  public static final int DASHED = 36;
  public static final int BARE = 32;

  private static final Pattern WITH_DASHES =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private Uuids() {}

  public static boolean isDashed(String id) {
    return id.length() == DASHED && WITH_DASHES.matcher(id).matches();
  }

  /// The other spelling of an ID that has either.
  public static Optional<String> twinOf(String id) {
    if (id.length() == BARE && IdRules.isHexDigest(id)) {
      return Optional.of(
          new StringBuilder(id)
              .insert(20, '-')
              .insert(16, '-')
              .insert(12, '-')
              .insert(8, '-')
              .toString());
    }
    return isDashed(id) ? Optional.of(id.replace("-", "")) : Optional.empty();
  }
}
