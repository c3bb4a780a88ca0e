package reach.store.query;

import java.util.Arrays;

/// For each index, the least byte that it was offered. It is in pages, since a full heap may have
/// no room for one long array.
final class LeastBytes {
  private static final int PAGE_BITS = 15;
  private static final int PAGE = 1 << PAGE_BITS;

  private final byte[][] pages;

  /// @param most what an index has until it is offered less
  LeastBytes(int length, byte most) {
    pages = new byte[Math.ceilDiv(length, PAGE)][];
    for (int page = 0; page < pages.length; page++) {
      pages[page] = new byte[Math.min(PAGE, length - page * PAGE)];
      Arrays.fill(pages[page], most);
    }
  }

  byte at(int index) {
    return pages[index >>> PAGE_BITS][index & (PAGE - 1)];
  }

  void offer(int index, byte value) {
    pages[index >>> PAGE_BITS][index & (PAGE - 1)] = (byte) Math.min(at(index), value);
  }
}
