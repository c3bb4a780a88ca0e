package reach.store.table;

/// The size of the arrays that tables are cut into.
///
/// The collector keeps objects in regions of a mebibyte or more, and loses the end of each region
/// that the next object does not fit in. Arrays of a third of a region lose a quarter of the heap,
/// and those of over a half lose up to as much as they take. Pages lose a 32nd at most.
final class Pages {
  static final int BYTES = 32 << 10;

  /// What an array takes beside its elements, with the reference to it.
  private static final int OVERHEAD_BYTES = 24;

  private static final int LEAST_IN_A_REGION = 31;

  private Pages() {}

  /// The heap that an array of at most a page takes, with its share of a region's lost end.
  static long heapBytes(long elementBytes) {
    return OVERHEAD_BYTES + elementBytes + elementBytes / LEAST_IN_A_REGION;
  }
}
