package reach.store.run;

import java.io.IOException;
import java.io.InputStream;
import reach.store.file.StoreFile;

/// Checks the pages of a run's file without mapping it.
public final class RunPages {
  private RunPages() {}

  public static long bytesOf(Run run) {
    return (long) run.summary().pages() * RunFormat.PAGE;
  }

  /// Checks every byte of the whole pages in `[from, to)`, which are the next in the stream.
  public static void check(StoreFile file, InputStream in, long from, long to) throws IOException {
    byte[] page = new byte[RunFormat.PAGE];
    for (long offset = from; offset < to; offset += page.length) {
      if (in.readNBytes(page, 0, page.length) < page.length) {
        throw file.damaged("ends early");
      }
      RunFormat.checkPage(file, (int) (offset / page.length), page);
    }
  }
}
