package reach.api;

import static reach.base.Checks.require;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The parameters of `GET /v1/segments`.
///
/// @param prefix what each ID must start with
/// @param words [words][SearchWords] that must each occur in the ID or the name, or the empty text
/// @param after null for the largest matches. Otherwise they are listed in the order of their IDs,
///   from after this one: the empty text for the first page, and then each [SegmentList#next].
/// @param snapshot null for the newest. Pages of one snapshot have each segment once.
/// @param cluster as in [When]
/// @param like narrows the matches, and puts the highest index first in place of the largest. Its
///   seed must be [one segment][Likeness#of].
public record SearchRequest(
    String prefix,
    String words,
    int limit,
    @Nullable String after,
    @Nullable Long snapshot,
    @Nullable String cluster,
    @Nullable Likeness like) {
  public SearchRequest {
    require(
        like == null
            || (!like.seed().allOf().isEmpty()
                && like.seed().equals(Target.of(like.seed().allOf().get(0)))),
        "a search's seed must be one segment");
  }

  /// With no seed.
  public SearchRequest(
      String prefix,
      String words,
      int limit,
      @Nullable String after,
      @Nullable Long snapshot,
      @Nullable String cluster) {
    this(prefix, words, limit, after, snapshot, cluster, null);
  }

  /// The same search on this snapshot, or on the newest if it is null.
  public SearchRequest pinned(@Nullable Long at) {
    return new SearchRequest(prefix, words, limit, after, at, cluster, like);
  }

  public SearchRequest like(Likeness like) {
    return new SearchRequest(prefix, words, limit, after, snapshot, cluster, like);
  }

  /// Asks for the largest matches in the newest snapshot.
  public SearchRequest(String prefix, String words, int limit) {
    this(prefix, words, limit, null, null, null);
  }

  /// Asks for the page that follows one, on its snapshot, unless it was the last.
  public Optional<SearchRequest> following(SegmentList page) {
    return Optional.ofNullable(page.next())
        .map(
            next ->
                new SearchRequest(
                    prefix, words, limit, next, page.snapshot(), page.cluster(), like));
  }

  public When when() {
    return new When(snapshot, null, When.NOW.timeoutMs(), cluster);
  }
}
