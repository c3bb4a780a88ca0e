package reach.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SearchWords;
import reach.api.Selection;

/// The segments that a selection's prefixes and words select. Its listed segments are left to
/// [Named].
///
/// Each part's prefixes may match a large share of the catalog, so their sets are joined as they
/// are found. It keeps three sets at most, however many parts there are.
public final class SegmentFilter {
  /// One of this many matches nearly always shows that a part has a segment with a pair.
  private static final int EXAMPLES = 256;

  /// A part with words, which narrow its prefixes, or all segments if it has none.
  ///
  /// @param examples its first matches
  private record Worded(List<String> prefixes, WordMatches words, RoaringBitmap examples) {}

  private final Names names;
  private final int prefixCount;

  /// How many segments the sets are complete for.
  private final int looked;

  /// The prefixes of all the parts without words, and their matches.
  private final Prefixes plain;

  private final RoaringBitmap plainMatches;

  private final List<Worded> worded = new ArrayList<>();

  /// Parts often narrow the same prefixes, such as a team's.
  private final Map<List<String>, Prefixes> narrowed = new HashMap<>();

  private final RoaringBitmap narrowedMatches = new RoaringBitmap();
  private final RoaringBitmap wordedMatches = new RoaringBitmap();

  /// @param found has the result of each of the selection's [#searchesOf]
  /// @param work must hold a [survey's bytes][SizeTable#surveyBytes], within which the sets are
  ///   made
  public SegmentFilter(
      Selection selection, Names names, Map<List<String>, WordMatches> found, WorkLimit work) {
    this.names = names;
    looked = names.size();
    List<String> unworded = new ArrayList<>();
    for (Selection part : selection.parts()) {
      WordMatches words = found.get(wordsOf(part));
      if (words == null) {
        unworded.addAll(part.prefixes());
      } else {
        add(part.prefixes(), words);
      }
    }
    plain = new Prefixes(unworded, names);
    plainMatches = lookUp(unworded);
    prefixCount = (int) selection.allPrefixes().stream().distinct().count();
    work.keepBytes(
        Stream.of(plainMatches, narrowedMatches, wordedMatches)
            .mapToLong(RoaringBitmap::getLongSizeInBytes)
            .sum());
  }

  private void add(List<String> prefixes, WordMatches words) {
    RoaringBitmap prefixed = lookUp(prefixes);
    RoaringBitmap matches = narrow(prefixes, prefixed, words, looked);
    narrowedMatches.or(prefixed);
    wordedMatches.or(matches);
    narrowed.computeIfAbsent(prefixes, _ -> new Prefixes(prefixes, names));
    worded.add(new Worded(prefixes, words, matches.limit(EXAMPLES)));
  }

  /// The caller must not change it.
  private RoaringBitmap lookUp(List<String> prefixes) {
    return prefixes.isEmpty() ? new RoaringBitmap() : names.withPrefixes(prefixes);
  }

  /// What a part's words leave of its prefixes' matches below `limit`. It must not be changed.
  private RoaringBitmap narrow(
      List<String> prefixes, RoaringBitmap prefixed, WordMatches words, int limit) {
    if (prefixes.isEmpty()) {
      return words.through(limit, names).found();
    }
    return prefixed.isEmpty()
        ? prefixed
        : RoaringBitmap.and(prefixed, words.through(limit, names).found());
  }

  /// The searches by words that some selections need.
  public static Set<List<String>> searchesOf(Selection... selections) {
    return Stream.of(selections)
        .flatMap(selection -> selection.parts().stream())
        .map(SegmentFilter::wordsOf)
        .filter(words -> !words.isEmpty())
        .collect(toCollection(LinkedHashSet::new));
  }

  private static List<String> wordsOf(Selection part) {
    return SearchWords.split("words", part.words());
  }

  /// Its distinct prefixes, and its searches after the first. Any of them may stand for one
  /// segment.
  public int termCount() {
    return prefixCount + Math.max(0, worded.size() - 1);
  }

  public boolean hasWords() {
    return !worded.isEmpty();
  }

  /// A new set that has every match with a number below `limit`.
  public RoaringBitmap matches(int limit) {
    RoaringBitmap matches = RoaringBitmap.or(plainMatches, wordedMatches);
    if (limit > looked) {
      matches.or(plain.among(looked, limit));
      worded.forEach(part -> matches.or(laterMatches(part, limit)));
    }
    return matches;
  }

  /// Has a part's matches among the segments that were named after the look-up.
  private RoaringBitmap laterMatches(Worded part, int limit) {
    RoaringBitmap prefixed = requireNonNull(narrowed.get(part.prefixes)).among(looked, limit);
    return narrow(part.prefixes, prefixed, part.words, limit);
  }

  /// What the prefixes select that words narrow. A prefix is not misspelled just because the words
  /// leave nothing of it.
  public RoaringBitmap beforeWords(int limit) {
    RoaringBitmap all = narrowedMatches.clone();
    narrowed.values().forEach(prefixes -> all.or(prefixes.among(looked, limit)));
    return all;
  }

  /// The words of each part that leave no segment that has a pair. It may look prefixes up again,
  /// so the size table must not wait for it.
  ///
  /// @param present sets of segments that have a pair, which together have every such match
  /// @param limit no segment from this one on has a pair
  public List<String> unmatchedWords(List<RoaringBitmap> present, int limit) {
    Predicate<RoaringBitmap> hasPairs =
        some -> present.stream().anyMatch(set -> RoaringBitmap.intersects(some, set));
    return worded.stream()
        .filter(
            part -> !hasPairs.test(part.examples) && !hasPairs.test(beyondExamples(part, limit)))
        .map(part -> String.join(" ", part.words.words()))
        .toList();
  }

  /// Has all of a part's matches that are not among its examples.
  private RoaringBitmap beyondExamples(Worded part, int limit) {
    return part.examples.getCardinality() < EXAMPLES
        ? laterMatches(part, limit)
        : narrow(part.prefixes, lookUp(part.prefixes), part.words, limit);
  }
}
