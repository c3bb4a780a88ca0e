package reach.plan;

import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Reply;
import reach.question.WordSieve;

/// The segments that have each of some words in their ID or in their name.
///
/// @param looked how many segments were searched. No later one has a name at the snapshot, so its
///   ID alone decides.
/// @param found the matches among them, which must not be changed
public record WordMatches(List<String> words, int looked, RoaringBitmap found) {
  /// The IDs that one thread searches at a time.
  private static final int PIECE = 1 << 16;

  /// Searches one snapshot.
  @FunctionalInterface
  public interface Finder {
    /// @param words at least one
    WordMatches find(List<String> words);

    /// For a snapshot that has no details.
    static Finder inIdsOf(Names names) {
      return words -> new WordMatches(words, 0, new RoaringBitmap()).through(names.size(), names);
    }
  }

  /// @param inIds for each word, as [#inIds] gives for the first `looked` segments
  /// @param inNames each group's reply to [Question.NamesWith], in order, or none if no segment has
  ///   a name
  public static WordMatches of(
      List<String> words, int looked, List<RoaringBitmap> inIds, List<Reply> inNames) {
    RoaringBitmap found = RoaringBitmap.bitmapOfRange(0, looked);
    for (int word = 0; word < words.size(); word++) {
      found.and(RoaringBitmap.or(inIds.get(word), inNames(word, inNames, looked)));
    }
    return new WordMatches(words, looked, found);
  }

  private static RoaringBitmap inNames(int word, List<Reply> replies, int segments) {
    int groups = replies.size();
    long[] bits = new long[groups == 0 ? 0 : Math.ceilDiv(segments, Long.SIZE)];
    int[] places = new int[256];
    for (int group = 0; group < groups; group++) {
      for (var each = replies.get(group).matches().get(word).getBatchIterator(); each.hasNext(); ) {
        for (int i = 0, count = each.nextBatch(places); i < count; i++) {
          int segment = places[i] * groups + group;
          bits[segment / Long.SIZE] |= 1L << segment;
        }
      }
    }
    return BitSetUtil.bitmapOf(bits);
  }

  /// For each word, the segments from `from` up to `to` whose IDs hold it. Many are searched on
  /// several threads.
  ///
  /// @param checkpoint may throw to end the search, on any thread
  public static List<RoaringBitmap> inIds(
      List<String> words, Names names, int from, int to, Runnable checkpoint) {
    List<List<RoaringBitmap>> pieces =
        IntStream.range(0, Math.ceilDiv(to - from, PIECE))
            .parallel()
            .mapToObj(
                piece -> {
                  checkpoint.run();
                  int first = from + piece * PIECE;
                  return sift(words, names, first, Math.min(to, first + PIECE));
                })
            .toList();
    return IntStream.range(0, words.size())
        .mapToObj(word -> RoaringBitmap.or(pieces.stream().map(each -> each.get(word)).iterator()))
        .toList();
  }

  private static List<RoaringBitmap> sift(List<String> words, Names names, int from, int to) {
    var sieve = new WordSieve(words);
    for (int segment = from; segment < to; segment++) {
      byte[] id = names.bytes(segment);
      sieve.offer(segment, id, 0, id.length);
    }
    return sieve.finish();
  }

  /// With at least the first `count` segments searched.
  public WordMatches through(int count, Names names) {
    if (count <= looked) {
      return this;
    }
    WordMatches later = of(words, count, inIds(words, names, looked, count, () -> {}), List.of());
    return new WordMatches(words, count, RoaringBitmap.or(found, later.found));
  }
}
