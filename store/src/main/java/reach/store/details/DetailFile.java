package reach.store.details;

import java.util.concurrent.atomic.AtomicLongArray;
import reach.store.file.StoreFile;

/// A file in [DetailFormat], as the index knows it.
///
/// @param first no version in it is of an earlier snapshot
/// @param last nor of a later one
/// @param bloated whether most of its versions are only kept for pins
/// @param firstKeys for each page one more than its first key, or 0 until a reader has needed it
public record DetailFile(
    StoreFile file, long first, long last, boolean bloated, AtomicLongArray firstKeys) {
  DetailFile(StoreFile file, long first, long last, boolean bloated, int pages) {
    this(file, first, last, bloated, new AtomicLongArray(pages));
  }

  int pages() {
    return firstKeys.length();
  }

  public long bytes() {
    return (long) pages() * DetailFormat.PAGE_BYTES;
  }
}
