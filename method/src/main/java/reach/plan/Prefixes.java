package reach.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/// Tests the few segments that were named after some prefixes were looked up. That is quick enough
/// to do while the size table waits, which another look-up may not be.
final class Prefixes {
  private final Set<String> prefixes;
  private final int[] lengths;
  private final Names names;

  Prefixes(List<String> prefixes, Names names) {
    // Short strings have close hashes, on which the probing of Set.copyOf takes seconds.
    this.prefixes = new HashSet<>(prefixes);
    this.names = names;
    lengths = prefixes.stream().mapToInt(String::length).distinct().toArray();
  }

  /// A new set of the segments from `from` up to `to` that start with any of the prefixes.
  RoaringBitmap among(int from, int to) {
    var matches = new RoaringBitmap();
    for (int segment = from; segment < to && lengths.length > 0; segment++) {
      String name = names.name(segment);
      if (IntStream.of(lengths)
          .anyMatch(n -> n <= name.length() && prefixes.contains(name.substring(0, n)))) {
        matches.add(segment);
      }
    }
    return matches;
  }
}
