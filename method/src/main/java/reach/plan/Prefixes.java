package reach.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/// The segments that start with any of some prefixes. They are looked up at once, which can be
/// slow, so that only the few names added since are tested while the size table waits.
public final class Prefixes {
  private final Set<String> prefixes;
  private final int[] lengths;
  private final Names names;
  private final int looked;
  private final RoaringBitmap found;

  public Prefixes(List<String> prefixes, Names names) {
    // Short strings have close hashes, on which the probing of Set.copyOf takes seconds.
    this.prefixes = new HashSet<>(prefixes);
    this.names = names;
    lengths = prefixes.stream().mapToInt(String::length).distinct().toArray();
    looked = names.size();
    found = prefixes.isEmpty() ? new RoaringBitmap() : names.withPrefixes(prefixes);
  }

  /// How many distinct prefixes it has.
  int count() {
    return prefixes.size();
  }

  public long bytes() {
    return found.getLongSizeInBytes();
  }

  /// A new set that has every match with a number below `limit`.
  public RoaringBitmap matches(int limit) {
    RoaringBitmap matches = found.clone();
    for (int segment = looked; segment < limit && lengths.length > 0; segment++) {
      String name = names.name(segment);
      if (IntStream.of(lengths)
          .anyMatch(n -> n <= name.length() && prefixes.contains(name.substring(0, n)))) {
        matches.add(segment);
      }
    }
    return matches;
  }
}
