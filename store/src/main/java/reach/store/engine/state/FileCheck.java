package reach.store.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.store.Scrub;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.run.PageCache;
import reach.store.run.RunPages;

/// Checks every byte of a file, a part at a time. It opens the file by name, as a restart or a copy
/// would.
///
/// @param pagedBytes how many of the `bytes` are a run's pages. The rest are [Frames].
public record FileCheck(StoreFile file, long pagedBytes, long bytes) {
  private static final int PART_BYTES = 4 << 20;

  public static List<FileCheck> allOf(Index index) {
    Map<StoreFile, Long> paged = new HashMap<>();
    index.runs().forEach(run -> paged.put(run.file(), RunPages.bytesOf(run)));
    return index.files().entrySet().stream()
        .map(f -> new FileCheck(f.getKey(), paged.getOrDefault(f.getKey(), 0L), f.getValue()))
        .toList();
  }

  public void checkAll() throws IOException {
    inParts().finish();
  }

  public Scrub inParts() {
    return new Scrub() {
      private long offset;

      @Override
      public Stage step() throws IOException {
        offset = checkPart(offset);
        return offset < bytes ? Stage.FILES : Stage.DONE;
      }
    };
  }

  /// Returns where the next part starts.
  public long checkPart(long from) throws IOException {
    if (pagedBytes > 0) {
      file.expectLength(bytes);
    }
    long limit = from + PART_BYTES;
    try (InputStream in = PageCache.isOutgrown() ? file.openUncached(from) : file.open(from)) {
      long pagesEnd = Math.max(from, Math.min(limit, pagedBytes));
      RunPages.check(file, in, from, pagesEnd);
      var frames = new Frames(file, in, pagesEnd, bytes);
      while (frames.hasNext() && frames.offset() < limit) {
        var _ = frames.next();
      }
      return frames.offset();
    }
  }
}
