package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.sketch.Household;

/// The other fingerprints under which a batch's digests may have been erased, before the cluster
/// [began to fold them][reach.api.DigestSettings#refolded] or to convert them as it does now. An
/// erasure keeps only a fingerprint, so it cannot follow a new case until the ID itself comes
/// again. Not thread-safe.
final class OtherSpellings {
  private static final int BYTES_EACH = 80;
  private static final int ASKED_AT_ONCE = 50_000;

  private record Spelling(Household other, Household stored) {}

  private final List<Spelling> spellings = new ArrayList<>();

  /// As it is written, and for a digest or UUID also in lower and in upper case.
  static List<Household> everyCaseOf(String id) {
    return Stream.of(id, IdRules.foldDigest(id), IdRules.raiseDigest(id))
        .distinct()
        .map(Household::of)
        .toList();
  }

  /// @param bytes hold the digest as it was written
  /// @param storedCase as for [IdRules#putInCase]
  void add(byte[] bytes, int from, int length, int storedCase) {
    String written = new String(bytes, from, length, US_ASCII);
    add(everyCaseOf(written), Household.of(inCase(storedCase, written)));
  }

  static String inCase(int letterCase, String id) {
    return letterCase == DigestCases.UPPER ? IdRules.raiseDigest(id) : IdRules.foldDigest(id);
  }

  void add(List<Household> others, Household stored) {
    for (Household other : others) {
      if (!other.equals(stored)) {
        spellings.add(new Spelling(other, stored));
      }
    }
  }

  long heapBytes() {
    return (long) spellings.size() * BYTES_EACH;
  }

  /// The stored fingerprints that are erased only in another spelling.
  ///
  /// @param erasedAmong asks the shards about some distinct households
  List<Household> missedByErasures(Function<List<Household>, Set<Household>> erasedAmong) {
    return spellings.stream()
        .gather(Gatherers.windowFixed(ASKED_AT_ONCE))
        .flatMap(window -> missedIn(window, erasedAmong))
        .distinct()
        .toList();
  }

  private static Stream<Household> missedIn(
      List<Spelling> window, Function<List<Household>, Set<Household>> erasedAmong) {
    Set<Household> erased =
        erasedAmong.apply(
            window.stream()
                .flatMap(each -> Stream.of(each.other, each.stored))
                .distinct()
                .toList());
    return window.stream()
        .filter(each -> erased.contains(each.other) && !erased.contains(each.stored))
        .map(Spelling::stored);
  }
}
