package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HashMap;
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
import reach.base.Uuids;
import reach.gateway.http.Limits;
import reach.sketch.Household;

/// Refuses a batch that adds a UUID which the cluster, or the batch itself, also has in the other
/// spelling: with dashes or without. MD5 beside UUIDs is ordinary, so only a household that is
/// found in both counts. It looks for a batch's first IDs of each spelling. Not thread-safe.
final class DashedTwins {
  private static final int SAMPLED = 2_000;

  private final Set<String> dashed = new LinkedHashSet<>();
  private final Set<String> bare = new LinkedHashSet<>();

  /// @param bytes hold a digest or UUID that is added
  void add(byte[] bytes, int from, int length) {
    Set<String> sample = length == Uuids.BARE ? bare : dashed;
    if ((length == Uuids.BARE || length == Uuids.DASHED) && sample.size() < SAMPLED) {
      sample.add(new String(bytes, from, length, US_ASCII));
    }
  }

  /// @param knownAmong asks the shards about some distinct households
  void refuseIfBoth(DigestSettings settings, Function<List<Household>, Set<Household>> knownAmong) {
    if (!bare.isEmpty()) {
      dashed.stream()
          .filter(id -> twinsOf(id).anyMatch(bare::contains))
          .findFirst()
          .ifPresent(DashedTwins::refuse);
    }
    Map<Household, String> byTwin = new HashMap<>();
    if (settings.lists(Uuids.DASHED)) {
      bare.forEach(id -> twinsOf(id).forEach(twin -> byTwin.put(Household.of(twin), id)));
    }
    if (settings.lists(Uuids.BARE)) {
      DigestForm form = settings.formOf(Uuids.BARE).storedFormOf(DigestForm.HEX);
      dashed.forEach(
          id ->
              twinsOf(id)
                  .forEach(twin -> byTwin.put(Household.of(DigestText.converted(twin, form)), id)));
    }
    if (!byTwin.isEmpty()) {
      knownAmong.apply(List.copyOf(byTwin.keySet())).stream()
          .map(byTwin::get)
          .sorted()
          .findFirst()
          .ifPresent(DashedTwins::refuse);
    }
  }

  private static Stream<String> twinsOf(String id) {
    return Uuids.twinOf(id).stream()
        .flatMap(twin -> Stream.of(IdRules.foldDigest(twin), IdRules.raiseDigest(twin)));
  }

  private static void refuse(String id) {
    throw new Refusal(
        Reason.MALFORMED,
        "the UUID %s is also written %s dashes, in the cluster or in this batch, so it would count twice; write every source in one way. To respell the stored ones, replace their segments with `reach load --replace --verbatim-ids`"
            .formatted(Limits.quoted(id), id.length() == Uuids.BARE ? "with" : "without"));
  }
}
