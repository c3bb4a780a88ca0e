package reach.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.DigestSettings;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;

/// Refuses a batch that adds a digest in Base64 which the cluster has in hexadecimal, or the
/// reverse. The two forms may well be unrelated feeds, as UID2 beside hashed addresses is, so only
/// a household that is found in both counts. It looks for a batch's first digests. Not thread-safe.
final class OtherEncodings {
  /// The length that stands for all digests in Base64, which is that of SHA-256. The settings have
  /// it as a look-alike once some were added, and list it once both forms are allowed.
  static final int BASE64 = 44;

  private static final int SAMPLED = 2_000;

  private final Set<String> inBase64 = new HashSet<>();
  private final Set<String> inHex = new HashSet<>();

  /// Whether hexadecimal digests of a length may meet the same in Base64. An earlier release did
  /// not note those, so a new length always may.
  static boolean mayMeetBase64(int length, DigestSettings settings) {
    return !settings.lists(BASE64)
        && (!settings.lists(length) || settings.lookAlikes().contains(BASE64));
  }

  void addBase64(byte[] bytes, int from, int length) {
    sample(inBase64, bytes, from, length);
  }

  void addHex(byte[] bytes, int from, int length) {
    sample(inHex, bytes, from, length);
  }

  private static void sample(Set<String> ids, byte[] bytes, int from, int length) {
    if (ids.size() < SAMPLED) {
      ids.add(new String(bytes, from, length, US_ASCII));
    }
  }

  boolean hasBase64() {
    return !inBase64.isEmpty();
  }

  /// @param knownAmong asks the shards about some distinct households
  void check(DigestSettings settings, Function<List<Household>, Set<Household>> knownAmong) {
    if (settings.lists(BASE64)) {
      return;
    }
    Map<Household, String> byTwin = new HashMap<>();
    for (String id : inHex) {
      twinsOf(id).forEach(twin -> byTwin.put(twin, id));
    }
    for (String id : inBase64) {
      if (byTwin.containsKey(Household.of(id))) {
        refuse(id);
      }
      if (settings.lists(2 * decoded(id).length)) {
        twinsOf(id).forEach(twin -> byTwin.put(twin, id));
      }
    }
    if (!byTwin.isEmpty()) {
      byTwin.keySet().retainAll(knownAmong.apply(List.copyOf(byTwin.keySet())));
      byTwin.values().stream().sorted().findFirst().ifPresent(OtherEncodings::refuse);
    }
  }

  /// The spellings of a digest in its other encoding, and none of any other ID.
  static List<Household> twinsOf(String id) {
    byte[] bytes = id.getBytes(US_ASCII);
    if (IdRules.isBase64Digest(bytes, 0, bytes.length)) {
      return OtherSpellings.everyCaseOf(HexFormat.of().formatHex(decoded(id)));
    }
    if (!DigestCases.isHashLength(id.length()) || !id.chars().allMatch(HexFormat::isHexDigit)) {
      return List.of();
    }
    byte[] digest = HexFormat.of().parseHex(id);
    return Stream.of(Base64.getEncoder(), Base64.getUrlEncoder())
        .map(encoder -> Household.of(encoder.encodeToString(digest)))
        .toList();
  }

  private static byte[] decoded(String id) {
    return Base64.getDecoder().decode(id.replace('-', '+').replace('_', '/'));
  }

  private static void refuse(String id) {
    throw new Refusal(
        Reason.MALFORMED,
        ("the digest %s would be stored both in Base64 and in hexadecimal, and so count twice; write every source in one way,"
                + " or if that is meant, have an operator run `reach digests --length 44 --case lower`")
            .formatted(Limits.quoted(id)));
  }
}
