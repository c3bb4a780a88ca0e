package reach.store.table;

import static reach.store.HouseholdNumbers.ORDINAL_BITS;

import java.util.Arrays;

/// Finds one bucket's ordinals by position, with linear probing. A slot has 10 low bits of the
/// position, and the ordinal plus one. An empty slot has 0.
final class BucketIndex {
  private static final int PAGE = Pages.BYTES / Integer.BYTES;
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE);
  private static final int TAG_BITS = 10;

  /// Any number, so that an index can grow by less than its size.
  private final int length;

  private final int[][] pages;

  BucketIndex(int length) {
    this.length = length;
    pages = new int[Math.ceilDiv(length, PAGE)][];
    Arrays.setAll(pages, page -> new int[Math.min(PAGE, length - page * PAGE)]);
  }

  int length() {
    return length;
  }

  /// It is at most two thirds full.
  boolean hasRoomFor(int ordinals) {
    return 3 * ordinals <= 2 * length;
  }

  /// The length that this many ordinals fill by half.
  static int lengthFor(int ordinals) {
    return 2 * ordinals + 2;
  }

  long bytes() {
    return Pages.heapBytes((long) Integer.BYTES * length) + (pages.length + 1) * Pages.heapBytes(0);
  }

  /// The slot at which the search for a position begins.
  int homeOf(long position) {
    int mixed = (int) (position >>> TAG_BITS) * 0x9E3779B9;
    return (int) ((Integer.toUnsignedLong(mixed) * length) >>> Integer.SIZE);
  }

  int next(int slot) {
    return slot + 1 == length ? 0 : slot + 1;
  }

  int at(int slot) {
    return pages[slot >>> PAGE_BITS][slot & (PAGE - 1)];
  }

  /// The ordinal in a slot that is not empty. It is higher than any ordinal unless the slot may be
  /// this position's.
  static int ordinalIn(int content, long position) {
    return (content ^ tagOf(position)) - 1;
  }

  void insert(long position, int ordinal) {
    int slot = homeOf(position);
    while (at(slot) != 0) {
      slot = next(slot);
    }
    pages[slot >>> PAGE_BITS][slot & (PAGE - 1)] = tagOf(position) | (ordinal + 1);
  }

  private static int tagOf(long position) {
    return ((int) position & ((1 << TAG_BITS) - 1)) << ORDINAL_BITS;
  }
}
