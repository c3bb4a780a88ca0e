package reach.gateway.replace;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Question;
import reach.question.Tally;

/// A share of a revert's pairs that is small enough for one block: some whole segments, or a part
/// of a large one. The pages follow from the sizes alone, so every gateway cuts the same ones.
///
/// @param pairs about how many it has
public record RevertPage(RoaringBitmap segments, int part, int parts, long pairs) {
  /// About a full block. See journal/reverts.md.
  public static final int PAIRS = 350_000;

  /// @param sizes those of the snapshot that is reverted to, for ascending ranges of segments
  static List<RevertPage> cut(List<Tally> sizes) {
    List<RevertPage> pages = new ArrayList<>();
    sizes.forEach(some -> some.forEach((segment, size) -> add(segment, size, pages)));
    return pages;
  }

  private static void add(int segment, int size, List<RevertPage> pages) {
    if (!pages.isEmpty() && pages.getLast().parts == 1 && pages.getLast().pairs + size <= PAIRS) {
      RevertPage last = pages.removeLast();
      last.segments.add(segment);
      pages.add(new RevertPage(last.segments, 0, 1, last.pairs + size));
      return;
    }
    int parts = Math.min(Math.ceilDiv(size, PAIRS), Question.PastPairs.MAX_PARTS);
    for (int part = 0; part < parts; part++) {
      pages.add(new RevertPage(RoaringBitmap.bitmapOf(segment), part, parts, size / parts));
    }
  }

  /// Tells it from any other page of its revert.
  String name() {
    return segments.first() + "-" + segments.last() + " " + part + "/" + parts;
  }
}
