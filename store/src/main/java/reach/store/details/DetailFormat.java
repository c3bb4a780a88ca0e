package reach.store.details;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.store.file.Disk;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.wire.WireReader;

/// A file `*.details`: [Frames] of 4 KiB each, called pages. A page has whole versions, in the order
/// of [Versions], and then at least one zero. A version is
///
///     varint   1 + its key less the one before
///     varint   its snapshot XOR the one before
///     1 byte   length n
///     n bytes  the value
///
/// Both numbers start from 0 in each page, so a page can be read alone. The index has the file's
/// format version.
final class DetailFormat {
  static final int PAGE_BYTES = 4096;

  private static final int CONTENT_BYTES = PAGE_BYTES - Frames.OVERHEAD;

  /// The most that a version takes beside its value, and the zero after it.
  private static final int MAX_OVERHEAD = 22;

  private static final int PAGES_AT_ONCE = 16;

  private DetailFormat() {}

  /// Writes a new file.
  static final class Writer implements Closeable {
    private final StoreFile file;
    private final Disk.Output output;
    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private byte[] page = new byte[CONTENT_BYTES];
    private int at;
    private int pages;
    private long key = -1;
    private long snapshot;

    /// The versions that are not their key's newest, less those that are.
    private long surplus;

    Writer(Disk disk, StoreFile file) throws IOException {
      this.file = file;
      output = disk.open(file.path(), 0);
    }

    void add(long nextKey, long nextSnapshot, byte[] bytes, int offset, int length)
        throws IOException {
      if (at + MAX_OVERHEAD + length > CONTENT_BYTES) {
        endPage();
      }
      boolean begins = at == 0;
      putVarint(1 + nextKey - (begins ? 0 : key));
      putVarint(nextSnapshot ^ (begins ? 0 : snapshot));
      page[at++] = (byte) length;
      System.arraycopy(bytes, offset, page, at, length);
      at += length;
      surplus += nextKey == key ? 1 : -1;
      key = nextKey;
      snapshot = nextSnapshot;
    }

    private void putVarint(long value) {
      long rest = value;
      for (; rest >= 0x80; rest >>>= 7) {
        page[at++] = (byte) (rest | 0x80);
      }
      page[at++] = (byte) rest;
    }

    private void endPage() throws IOException {
      unwritten.writeBytes(Frames.frame(file, (long) pages * PAGE_BYTES, page));
      page = new byte[CONTENT_BYTES];
      at = 0;
      if (++pages % PAGES_AT_ONCE == 0) {
        writeOut();
      }
    }

    private void writeOut() throws IOException {
      output.write(unwritten.toByteArray(), unwritten.size());
      unwritten.reset();
    }

    /// Syncs the file, which stands for the snapshots from `first` to `last`.
    DetailFile finish(long first, long last) throws IOException {
      if (at > 0) {
        endPage();
      }
      writeOut();
      output.sync();
      return new DetailFile(file, first, last, surplus > 0, pages);
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }

  /// Reads an open file. It refuses as `DAMAGED` once it needs a page that fails its checksum.
  static final class Cursor extends Versions {
    private final DetailFile file;
    private final RandomAccessFile input;

    /// The pages that were read from the disk last, from the one after the present.
    private @Nullable Frames ahead;

    private int page = -1;

    Cursor(DetailFile file, RandomAccessFile input) {
      this.file = file;
      this.input = input;
    }

    @Override
    void next() {
      offset += length;
      if (page < 0 || bytes[offset] == 0) {
        turnTo(page + 1, PAGES_AT_ONCE);
      } else {
        decode();
      }
    }

    private void decode() {
      key += takeVarint() - 1;
      snapshot ^= takeVarint();
      length = bytes[offset++] & 0xFF;
    }

    private long takeVarint() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes[offset++];
        value |= (long) (next & 0x7F) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }

    @Override
    void seek(long wanted) {
      if (key >= wanted) {
        return;
      }
      // A key's versions may begin in the page before the first that starts with it.
      int low = Math.max(0, page);
      for (int high = file.pages() - 1; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        if (firstKeyFrom(middle) < wanted) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      if (low > page) {
        ahead = null;
        turnTo(low, 1);
      }
      while (key < wanted) {
        next();
      }
    }

    /// That of the first sound page from this one on. So damage stops only the reads that need it,
    /// and the rest of the file can be [mended from][DetailMender].
    private long firstKeyFrom(int from) {
      for (int at = from; at < file.pages(); at++) {
        try {
          if (file.firstKeys().get(at) == 0) {
            file.firstKeys().set(at, new WireReader(read(at, 1).next()).readVarint());
          }
          return file.firstKeys().get(at) - 1;
        } catch (IOException | Refusal _) {
          // The next page's first key is no lower, so a search ends before this page.
        }
      }
      return END;
    }

    private void turnTo(int wanted, int pagesAtOnce) {
      if (wanted >= file.pages()) {
        key = END;
        length = 0;
        return;
      }
      try {
        Frames frames = ahead == null || !ahead.hasNext() ? read(wanted, pagesAtOnce) : ahead;
        bytes = frames.next();
        ahead = frames;
      } catch (IOException e) {
        throw file.file().damaged("cannot be read: " + e);
      }
      page = wanted;
      offset = 0;
      key = 0;
      snapshot = 0;
      decode();
    }

    private Frames read(int first, int pages) throws IOException {
      long from = (long) first * PAGE_BYTES;
      byte[] stored = new byte[Math.min(pages, file.pages() - first) * PAGE_BYTES];
      input.seek(from);
      // A file that was cut short still gives its whole pages.
      input.readFully(stored, 0, Math.clamp(input.length() - from, 0, stored.length));
      return new Frames(file.file(), new ByteArrayInputStream(stored), from, from + stored.length);
    }
  }
}
