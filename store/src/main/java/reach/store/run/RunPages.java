package reach.store.run;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import reach.base.Refusal;
import reach.store.file.BitFlips;
import reach.store.file.Disk;
import reach.store.file.FramePatcher;
import reach.store.file.Frames;
import reach.store.file.StoreFile;

/// Checks and mends the pages of a run's file without mapping it.
public final class RunPages {
  private RunPages() {}

  public static long bytesOf(Run run) {
    return (long) run.summary().pages() * RunFormat.PAGE;
  }

  /// Undoes a flipped bit in each page that has just one, and in the footer. Other damage passes
  /// for that only if it is all under one of the page's checksums, and then in about one case in
  /// 2^29 for each byte under it.
  public static void undoFlips(Run run, Disk disk) throws IOException {
    StoreFile file = run.file();
    if (file.path().toFile().length() != run.summary().bytes()) {
      return;
    }
    try (InputStream in = file.open(0);
        var frames = FramePatcher.open(file, run.summary().bytes())) {
      for (int number = 0; number < run.summary().pages(); number++) {
        byte[] page = in.readNBytes(RunFormat.PAGE);
        if (!isSound(file, number, page) && undoFlip(file, number, page)) {
          write(file, (long) number * RunFormat.PAGE, page, disk);
        }
      }
      FramePatcher.Found footer = frames.lastFrom(bytesOf(run));
      Optional<byte[]> content = BitFlips.undo(footer.content(), footer.checksum());
      if (content.isPresent()) {
        write(file, footer.offset(), Frames.frame(file, footer.offset(), content.get()), disk);
      }
    }
  }

  private static boolean undoFlip(StoreFile file, int number, byte[] page) {
    for (int bit = 0; bit < Byte.SIZE * page.length; bit++) {
      BitFlips.flip(page, bit);
      if (isSound(file, number, page)) {
        return true;
      }
      BitFlips.flip(page, bit);
    }
    return false;
  }

  private static boolean isSound(StoreFile file, int number, byte[] page) {
    try {
      RunFormat.checkPage(file, number, page);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  private static void write(StoreFile file, long offset, byte[] bytes, Disk disk)
      throws IOException {
    try (Disk.Output out = disk.open(file.path(), offset)) {
      out.write(bytes, bytes.length);
      out.sync();
    }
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
