package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Limits;
import reach.sketch.Household;

/// The upgrade to format level 9 set the form `hex` where it had seen no digest, though it could
/// not see Base64 with no padding. So the first batch of such a length looks for that. Not
/// thread-safe.
final class UnpaddedTwins {
  private static final int SAMPLED = 2_000;

  private record Twin(String id, DigestForm form) {}

  private final Map<Household, Twin> twins = new LinkedHashMap<>();
  private int rows;

  /// Whether a length has the form `hex`, and nothing bears that out yet.
  static boolean isAssumed(int length, DigestSettings settings) {
    var assumed = new FormSetting(length, DigestForm.HEX, List.of(DigestForm.AS_WRITTEN), null);
    return settings.formOf(length).equals(assumed)
        && !settings.lists(length)
        && !settings.lookAlikes().contains(length);
  }

  void add(byte[] bytes, int from, int length) {
    if (rows++ < SAMPLED) {
      String id = new String(bytes, from, length, US_ASCII);
      for (DigestForm form : List.of(DigestForm.BASE64_UNPADDED, DigestForm.BASE64URL_UNPADDED)) {
        twins.put(Household.of(DigestText.converted(id, form)), new Twin(id, form));
      }
    }
  }

  /// @param knownAmong asks the shards about some distinct households
  void refuseIfStored(Function<List<Household>, Set<Household>> knownAmong) {
    if (twins.isEmpty()) {
      return;
    }
    twins.keySet().retainAll(knownAmong.apply(List.copyOf(twins.keySet())));
    // One that reads the same in both alphabets is listed under the second, and shows neither.
    twins.values().stream()
        .min((one, other) -> one.form.compareTo(other.form))
        .ifPresent(UnpaddedTwins::refuse);
  }

  private static void refuse(Twin twin) {
    throw new Refusal(
        Reason.MALFORMED,
        "the cluster has the digest %s in Base64 with no padding, so it would count twice; an operator must run `reach digests --length %d --form %s`"
            .formatted(
                Limits.quoted(twin.id), DigestText.lengthOf(twin.id.length()), twin.form.label()));
  }
}
