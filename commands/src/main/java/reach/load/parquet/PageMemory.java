package reach.load.parquet;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/// Holds the pages of one Parquet column while they are decoded. Those that are too large for the
/// heap are kept outside it, since some writers put gigabytes of text into one page. One thread
/// uses it.
final class PageMemory implements AutoCloseable {
  /// A decoder may still refer to the last value of the page before.
  private static final int PAGES_IN_USE = 2;

  private final long largestOnHeap;
  private final ArrayDeque<Arena> dictionaries = new ArrayDeque<>();
  private final ArrayDeque<Arena> pages = new ArrayDeque<>();

  /// @param largestOnHeap in bytes, unpacked
  PageMemory(long largestOnHeap) {
    this.largestOnHeap = largestOnHeap;
  }

  /// What gives the buffers for the next page. Older pages become unreadable.
  @SuppressWarnings("MustBeClosedChecker") // By a later call, or by close.
  IntFunction<ByteBuffer> forPage(PageHeader header) {
    if (header.uncompressed_page_size <= largestOnHeap) {
      return ByteBuffer::allocate;
    }
    boolean isDictionary = header.type == PageType.DICTIONARY_PAGE;
    ArrayDeque<Arena> held = isDictionary ? dictionaries : pages;
    keep(held, isDictionary ? 0 : PAGES_IN_USE - 1);
    Arena arena = Arena.ofConfined();
    held.add(arena);
    return bytes -> arena.allocate(bytes).asByteBuffer();
  }

  @Override
  public void close() {
    keep(dictionaries, 0);
    keep(pages, 0);
  }

  private static void keep(ArrayDeque<Arena> held, int newest) {
    while (held.size() > newest) {
      held.remove().close();
    }
  }
}
