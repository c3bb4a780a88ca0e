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
  private static final int BYTES_EACH = 160;

  /// Each has up to seven spellings.
  private static final int ASKED_AT_ONCE = 8_000;

  private static final int QUESTIONS_AT_ONCE = 3;

  /// An added ID. Its spellings are worked out only when they are asked about, to save the heap.
  interface Id {
    Household stored();

    Stream<String> spellings();
  }

  private record InCase(String written, int storedCase) implements Id {
    @Override
    public Household stored() {
      return Household.of(inCase(storedCase, written));
    }

    @Override
    public Stream<String> spellings() {
      return everyCaseOf(written);
    }
  }

  private record Asked(Household stored, List<Household> spellings) {}

  private final List<Id> ids = new ArrayList<>();

  /// As it is written, and for a digest or UUID also in lower and in upper case.
  static Stream<String> everyCaseOf(String id) {
    return Stream.of(id, IdRules.foldDigest(id), IdRules.raiseDigest(id)).distinct();
  }

  /// @param bytes hold the digest as it was written
  /// @param storedCase as for [IdRules#putInCase]
  void add(byte[] bytes, int from, int length, int storedCase) {
    add(new InCase(new String(bytes, from, length, US_ASCII), storedCase));
  }

  void add(Id id) {
    ids.add(id);
  }

  static String inCase(int letterCase, String id) {
    return letterCase == DigestCases.UPPER ? IdRules.raiseDigest(id) : IdRules.foldDigest(id);
  }

  long heapBytes() {
    return (long) ids.size() * BYTES_EACH;
  }

  /// The stored fingerprints that are erased only in another spelling.
  ///
  /// @param erasedAmong asks the shards about some distinct households
  List<Household> missedByErasures(Function<List<Household>, Set<Household>> erasedAmong) {
    return ids.stream()
        .gather(Gatherers.windowFixed(ASKED_AT_ONCE))
        .gather(Gatherers.mapConcurrent(QUESTIONS_AT_ONCE, window -> missedIn(window, erasedAmong)))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<Household> missedIn(
      List<Id> window, Function<List<Household>, Set<Household>> erasedAmong) {
    List<Asked> asked =
        window.stream()
            .map(id -> new Asked(id.stored(), id.spellings().map(Household::of).toList()))
            .toList();
    Set<Household> erased =
        erasedAmong.apply(
            asked.stream()
                .flatMap(each -> Stream.concat(Stream.of(each.stored), each.spellings.stream()))
                .distinct()
                .toList());
    return asked.stream()
        .filter(each -> !erased.contains(each.stored))
        .filter(each -> each.spellings.stream().anyMatch(erased::contains))
        .map(Asked::stored)
        .toList();
  }
}
