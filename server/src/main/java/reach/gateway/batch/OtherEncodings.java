package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static reach.manifest.LoadDigests.BASE64;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.base.IdRules;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Limits;
import reach.manifest.LoadDigests;
import reach.sketch.Household;

/// Where the form of a length is unknown, and so nothing is converted, refuses a batch that adds a
/// digest in hexadecimal or padded Base64 which the cluster has in another form. Two forms may well
/// be unrelated feeds, as UID2 beside hashed addresses is, so only a household that is found in
/// both counts. It looks for a batch's first digests, and for the *marked* ones, in which six given
/// bits are zero. Two sources in different orders share few of their first digests, but all of
/// those. Not thread-safe.
final class OtherEncodings {
  private static final int SAMPLED = 2_000;

  /// More than a batch has, unless its IDs are numbers that are padded with zeros.
  private static final int WITH_MARKED = SAMPLED + Limits.BATCH_ROWS / 60;

  /// The mark is in the tenth byte, so that the parts of a sorted source all have their share.
  private static final int MARK_IN_HEX = 18;

  private static final int MARK_IN_BASE64 = 12;

  private final Set<String> inBase64 = new LinkedHashSet<>();
  private final Set<String> inHex = new HashSet<>();

  /// Those of [#inHex] that the shards may have in Base64.
  private final Set<String> rivalled = new HashSet<>();

  /// Whether digests of a length need these checks.
  static boolean watches(int length, DigestSettings settings) {
    return DigestText.LENGTHS.contains(length)
        && settings.formOf(length).form() == DigestForm.UNKNOWN
        && !settings.lists(BASE64);
  }

  /// Whether hexadecimal digests of a length may meet the same in Base64. An earlier release did
  /// not note those, so a new length always may.
  static boolean mayMeetBase64(int length, DigestSettings settings) {
    return !settings.lists(length) || settings.lookAlikes().contains(BASE64);
  }

  void addBase64(byte[] bytes, int from, int length) {
    if (hasRoom(inBase64, bytes[from + MARK_IN_BASE64] == 'A')) {
      inBase64.add(new String(bytes, from, length, US_ASCII));
    }
  }

  /// Call it if [#wantsHex], or if the digest may meet its Base64 form.
  void addHex(byte[] bytes, int from, int length, boolean mayMeetBase64) {
    if (wantsHex(bytes, from)) {
      inHex.add(new String(bytes, from, length, US_ASCII));
    }
    if (mayMeetBase64 && rivalled.size() < SAMPLED) {
      rivalled.add(new String(bytes, from, length, US_ASCII));
    }
  }

  boolean wantsHex(byte[] bytes, int from) {
    return hasRoom(inHex, bytes[from + MARK_IN_HEX] == '0' && bytes[from + MARK_IN_HEX + 1] < '4');
  }

  private static boolean hasRoom(Set<String> ids, boolean isMarked) {
    return ids.size() < (isMarked ? WITH_MARKED : SAMPLED);
  }

  boolean isEmpty() {
    return inHex.isEmpty() && inBase64.isEmpty();
  }

  /// Those of the batch's digests that the shards have in their other form.
  ///
  /// @param knownAmong asks the shards about some distinct households
  List<String> storedInOtherForm(Function<List<Household>, Set<Household>> knownAmong) {
    return withTwins(
        Stream.concat(rivalled.stream(), inBase64.stream().limit(SAMPLED)).toList(), knownAmong);
  }

  /// Those of some digests whose other form is known, in order.
  static List<String> withTwins(
      Collection<String> ids, Function<List<Household>, Set<Household>> knownAmong) {
    Map<Household, String> byTwin = new HashMap<>();
    ids.forEach(id -> twinsOf(id).forEach(twin -> byTwin.put(twin, id)));
    if (!byTwin.isEmpty()) {
      byTwin.keySet().retainAll(knownAmong.apply(List.copyOf(byTwin.keySet())));
    }
    return byTwin.values().stream().sorted().toList();
  }

  /// What the catalog keeps of the batch, if it joins a load.
  LoadDigests forLoad(List<String> suspects) {
    Long2ObjectMap<String> hex = byKey(inHex, HexFormat.of()::parseHex);
    Long2ObjectMap<String> base64 = byKey(inBase64, OtherEncodings::decoded);
    return LoadDigests.of(
        hex.keySet().longStream(),
        base64.keySet().longStream(),
        suspects.stream(),
        Stream.concat(inHex.stream(), inBase64.stream()));
  }

  /// Whether the cluster may have had a digest in another form than this one's.
  static boolean mayHaveTwin(String id, DigestSettings settings) {
    return !IdRules.isHexDigest(id) || mayMeetBase64(id.length(), settings);
  }

  /// Compares the batch with itself, and with those that the shards do not have yet.
  void checkAmong(PendingDigests.Rivals rivals) {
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

  /// The spellings of a sampled digest in its other forms.
  private static List<Household> twinsOf(String id) {
    boolean isHex = IdRules.isHexDigest(id);
    return DigestText.everyFormOf(id)
        .filter(text -> !text.equals(id) && !(isHex && IdRules.isHexDigest(text)))
        .flatMap(
            text -> IdRules.isHexDigest(text) ? OtherSpellings.everyCaseOf(text) : Stream.of(text))
        .map(Household::of)
        .toList();
  }

  static int lengthOf(String id) {
    return DigestText.lengthOf(id.length());
  }

  private static byte[] decoded(String id) {
    return Base64.getDecoder().decode(id.replace('-', '+').replace('_', '/'));
  }

  static void refuseFirst(List<String> ids) {
    if (!ids.isEmpty()) {
      refuse(ids.getFirst());
    }
  }

  private static void refuse(String id) {
    throw new Refusal(
        Reason.MALFORMED,
        LoadDigests.countsTwice("the digest " + Limits.quoted(id), "" + lengthOf(id)));
  }
}
