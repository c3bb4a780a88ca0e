package reach.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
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

  /// Those of [#inHex] that the shards may have in Base64.
  private final Set<String> rivalled = new HashSet<>();

  /// Whether hexadecimal digests of a length may meet the same in Base64. An earlier release did
  /// not note those, so a new length always may.
  static boolean mayMeetBase64(int length, DigestSettings settings) {
    return !settings.lists(BASE64)
        && (!settings.lists(length) || settings.lookAlikes().contains(BASE64));
  }

  void addBase64(byte[] bytes, int from, int length) {
    sample(inBase64, bytes, from, length);
  }

  void addHex(byte[] bytes, int from, int length, boolean mayMeetBase64) {
    sample(inHex, bytes, from, length);
    if (mayMeetBase64) {
      sample(rivalled, bytes, from, length);
    }
  }

  private static void sample(Set<String> ids, byte[] bytes, int from, int length) {
    if (ids.size() < SAMPLED) {
      ids.add(new String(bytes, from, length, US_ASCII));
    }
  }

  boolean wantsHex() {
    return inHex.size() < SAMPLED;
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
    for (String id : rivalled) {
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

  /// Compares the batch with itself, and with those that the shards do not have yet.
  void checkAmong(PendingDigests.Rivals rivals) {
    if (inHex.isEmpty() && inBase64.isEmpty()) {
      return;
    }
    Long2ObjectMap<String> hex = byKey(inHex, HexFormat.of()::parseHex);
    Long2ObjectMap<String> base64 = byKey(inBase64, OtherEncodings::decoded);
    var own =
        new DigestSample(new LongOpenHashSet(hex.keySet()), new LongOpenHashSet(base64.keySet()));
    refuseAny(base64, own.inHex());
    rivals.join(
        own,
        other -> {
          refuseAny(hex, other.inBase64());
          refuseAny(base64, other.inHex());
        });
  }

  private static Long2ObjectMap<String> byKey(Set<String> ids, Function<String, byte[]> decode) {
    Long2ObjectMap<String> byKey = new Long2ObjectOpenHashMap<>(ids.size());
    ids.forEach(id -> byKey.put(DigestSample.keyOf(decode.apply(id)), id));
    return byKey;
  }

  private static void refuseAny(Long2ObjectMap<String> ids, LongSet inOtherForm) {
    if (!inOtherForm.isEmpty()) {
      ids.keySet()
          .longStream()
          .filter(inOtherForm::contains)
          .min()
          .ifPresent(key -> refuse(ids.get(key)));
    }
  }

  /// Every other way to write a digest, in hexadecimal or in Base64 of either alphabet, padded or
  /// not. Any other ID has none.
  static List<Household> otherFormsOf(String id) {
    if (IdRules.isHexDigest(id)) {
      return inBase64(HexFormat.of().parseHex(id)).map(Household::of).toList();
    }
    if (!IdRules.mayBeBase64Digest(id)) {
      return List.of();
    }
    byte[] digest = decoded(id);
    return Stream.concat(
            OtherSpellings.everyCaseOf(HexFormat.of().formatHex(digest)).stream(),
            inBase64(digest).filter(form -> !form.equals(id)).map(Household::of))
        .toList();
  }

  private static Stream<String> inBase64(byte[] digest) {
    return Stream.of(Base64.getEncoder(), Base64.getUrlEncoder())
        .flatMap(encoder -> Stream.of(encoder, encoder.withoutPadding()))
        .map(encoder -> encoder.encodeToString(digest))
        .distinct();
  }

  /// The spellings of a sampled digest in its other encoding.
  private static List<Household> twinsOf(String id) {
    byte[] bytes = id.getBytes(US_ASCII);
    if (IdRules.isBase64Digest(bytes, 0, bytes.length)) {
      return OtherSpellings.everyCaseOf(HexFormat.of().formatHex(decoded(id)));
    }
    return inBase64(HexFormat.of().parseHex(id))
        .filter(form -> form.length() % 4 == 0)
        .map(Household::of)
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
