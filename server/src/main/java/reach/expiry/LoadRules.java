package reach.expiry;

import java.util.Arrays;
import java.util.SortedMap;
import org.roaringbitmap.RoaringBitmap;
import reach.manifest.Expiry;
import reach.question.Question;

/// How the rules bear on a load. A commit that is made by them is refused once they, the date or
/// the load have changed.
///
/// @param byDays the load's segments that expire, by their rules' days
public record LoadRules(
    VotedDate date, Expiry.Terms terms, SortedMap<Integer, RoaringBitmap> byDays) {
  RoaringBitmap expiring() {
    return RoaringBitmap.or(byDays.values().iterator());
  }

  /// Asks for the pairs that such a commit would keep.
  public Question.Staged lastingPairs(long load) {
    int[] segments = expiring().toArray();
    int[] firstDays = new int[segments.length];
    byDays.forEach(
        (days, some) -> {
          for (int segment : some) {
            firstDays[Arrays.binarySearch(segments, segment)] = date.state().today() - days + 1;
          }
        });
    return new Question.Staged(load, segments, firstDays);
  }
}
