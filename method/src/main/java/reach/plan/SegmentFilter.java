package reach.plan;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SearchWords;

/// The segments that some prefixes select, narrowed by words. Words alone narrow all segments.
public final class SegmentFilter {
  private final Names names;
  private final Prefixes prefixes;
  private final boolean hasPrefixes;
  private final @Nullable WordMatches words;

  public SegmentFilter(
      List<String> prefixes, String words, Names names, WordMatches.Finder finder) {
    this.names = names;
    this.prefixes = new Prefixes(prefixes, names);
    hasPrefixes = !prefixes.isEmpty();
    List<String> split = SearchWords.split("words", words);
    this.words = split.isEmpty() ? null : finder.find(split);
  }

  public int prefixCount() {
    return prefixes.count();
  }

  public long bytes() {
    return prefixes.bytes() + (words == null ? 0 : words.found().getLongSizeInBytes());
  }

  /// A new set that has every match with a number below `limit`.
  public RoaringBitmap matches(int limit) {
    if (words == null) {
      return prefixes.matches(limit);
    }
    RoaringBitmap worded = words.through(limit, names).found();
    return hasPrefixes ? RoaringBitmap.and(prefixes.matches(limit), worded) : worded.clone();
  }

  /// What the prefixes select, if words narrow that, and otherwise nothing. A prefix is not
  /// misspelled just because the words leave nothing of it.
  public RoaringBitmap beforeWords(int limit) {
    return words == null ? new RoaringBitmap() : prefixes.matches(limit);
  }

  /// Its words, if they leave no segment that has a pair.
  public Optional<String> unmatchedWords(SizeTable sizes) {
    return words != null && sizes.present(matches(sizes.limit())).isEmpty()
        ? Optional.of(String.join(" ", words.words()))
        : Optional.empty();
  }
}
