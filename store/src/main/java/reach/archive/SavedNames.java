package reach.archive;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The segments' names in a backup, in pages of 65,536 consecutive numbers. A page is a zstd frame
/// of length-prefixed names, where a segment without pairs or details has the empty name. Numbers
/// never change, so a page is sent again only if one of its segments has appeared or gone.
public final class SavedNames {
  private static final int PAGE_NAMES = 1 << 16;
  private static final int ZSTD_LEVEL = 1;

  private SavedNames() {}

  /// @param used the segments that have pairs or details
  /// @param beforePage may throw, which stops the work
  public static List<Chunk> save(
      RoaringBitmap used, IntFunction<String> names, ChunkWriter writer, Runnable beforePage) {
    List<Chunk> pages = new ArrayList<>();
    int end = used.isEmpty() ? 0 : used.last() + 1;
    for (int first = 0; first < end; first += PAGE_NAMES) {
      beforePage.run();
      var page = new WireWriter();
      for (int segment = first; segment < Math.min(end, first + PAGE_NAMES); segment++) {
        page.writeText(used.contains(segment) ? names.apply(segment) : "");
      }
      pages.add(writer.save(Zstd.compress(page.toBytes(), ZSTD_LEVEL)));
    }
    return pages;
  }

  /// One page's names, in the order of their numbers.
  public static List<String> load(Archive archive, Chunk page) {
    var in = new WireReader(Zstd.decompress(archive.load(page)));
    List<String> names = new ArrayList<>();
    while (in.hasMore()) {
      names.add(in.readText());
    }
    return names;
  }
}
