package reach.plan;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SearchWords;
import reach.api.Selection;

/// The segments that a selection's prefixes and words select. Its listed segments are left to
/// [Named].
public final class SegmentFilter {
  /// A part with words, which narrow its prefixes, or all segments if it has none.
  private record Worded(Prefixes prefixes, WordMatches words) {
    /// The caller must not change it.
    RoaringBitmap matches(int limit, Names names) {
      RoaringBitmap found = words.through(limit, names).found();
      return prefixes.count() == 0 ? found : RoaringBitmap.and(prefixes.matches(limit), found);
    }
  }

  private final Names names;
  private final int prefixCount;

  /// Of all the parts without words.
  private final Prefixes plain;

  private final List<Worded> worded = new ArrayList<>();

  /// Parts often narrow the same prefixes, such as a team's.
  private final Map<List<String>, Prefixes> narrowed = new HashMap<>();

  /// @param found has the result of each of the selection's [#searchesOf]
  public SegmentFilter(Selection selection, Names names, Map<List<String>, WordMatches> found) {
    this.names = names;
    List<String> unworded = new ArrayList<>();
    for (Selection part : selection.parts()) {
      WordMatches words = found.get(wordsOf(part));
      if (words == null) {
        unworded.addAll(part.prefixes());
      } else {
        Prefixes prefixes = narrowed.computeIfAbsent(part.prefixes(), p -> new Prefixes(p, names));
        worded.add(new Worded(prefixes, words));
      }
    }
    plain = new Prefixes(unworded, names);
    prefixCount = (int) selection.allPrefixes().stream().distinct().count();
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

  public long bytes() {
    return plain.bytes()
        + narrowed.values().stream().mapToLong(Prefixes::bytes).sum()
        + worded.stream().mapToLong(part -> part.words.found().getLongSizeInBytes()).sum();
  }

  /// A new set that has every match with a number below `limit`.
  public RoaringBitmap matches(int limit) {
    RoaringBitmap matches = plain.matches(limit);
    worded.forEach(part -> matches.or(part.matches(limit, names)));
    return matches;
  }

  /// What the prefixes select that words narrow. A prefix is not misspelled just because the words
  /// leave nothing of it.
  public RoaringBitmap beforeWords(int limit) {
    return RoaringBitmap.or(narrowed.values().stream().map(each -> each.matches(limit)).iterator());
  }

  /// The words of each part that leave no segment that has a pair.
  public List<String> unmatchedWords(SizeTable sizes) {
    if (worded.isEmpty()) {
      return List.of();
    }
    RoaringBitmap present = sizes.present(matches(sizes.limit()));
    return worded.stream()
        .filter(part -> !RoaringBitmap.intersects(part.matches(sizes.limit(), names), present))
        .map(part -> String.join(" ", part.words.words()))
        .toList();
  }
}
