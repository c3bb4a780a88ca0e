package reach.store.legacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.sketch.Households;

/// One data file of a format 1 store. It holds the pairs that a range of snapshots added, twice: as
/// rows and as lists. No pair is in two files of a store. Its [content][OldPages] is:
///
///     header   magic "PAIR" and the version, 4 bytes each
///     rows     for each block of 16 households in position order, their rows, then a table with
///              each one's position (8 bytes), placement (4) and distance back to its row (4).
///              A row is two varints, a list of its segments, and the snapshots that added them.
///     lists    in sections. For each segment, a varint gap from the one before or from the
///              section's first, and a list of its households' ordinals in this file.
///     footer   8 bytes each: two earlier snapshots, the last snapshot, two counts of households,
///              and the pairs. Then six arrays: an int for each household, a filter of longs, the
///              blocks' first positions, their tables' offsets, the sections' first segments, and
///              the sections' offsets with the end of the last.
///     trailer  the footer's offset
final class OldRun implements AutoCloseable {
  private static final int MAGIC = 0x52494150;
  private static final int BLOCK_ROWS = 16;
  private static final int TABLE_ENTRY_BYTES = 16;

  private final FileChannel file;
  private final OldPages data;
  private final OldPages tables;
  private final long snapshot;
  private final long pairs;
  private final int households;
  private final long[] tableOffsets;
  private final long sectionsOffset;
  private int nextRow;

  private OldRun(FileChannel file, OldIndex.Entry entry) throws IOException {
    this.file = file;
    data = new OldPages(file, entry);
    tables = new OldPages(file, entry);
    if (data.readInt() != MAGIC || data.readInt() != OldIndex.VERSION) {
      throw data.damaged("is not a run of format 1");
    }
    data.seek(data.contentBytes() - Long.BYTES);
    data.seek(data.readLong() + 2 * Long.BYTES);
    snapshot = data.readLong();
    data.seek(data.offset() + 2 * Long.BYTES);
    pairs = data.readLong();
    households = data.skipArray(Integer.BYTES);
    data.skipArray(Long.BYTES);
    data.skipArray(Long.BYTES);
    tableOffsets = data.readLongs();
    sectionsOffset = data.offset();
  }

  static OldRun open(Path dir, OldIndex.Entry entry) throws IOException {
    Path path = dir.resolve(entry.name());
    if (!Files.exists(path) || Files.size(path) != entry.bytes()) {
      throw new Refusal(Reason.DAMAGED, entry.name() + " is missing or has the wrong length");
    }
    FileChannel file = FileChannel.open(path);
    try {
      return new OldRun(file, entry);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /// The newest snapshot whose pairs it has.
  long snapshot() {
    return snapshot;
  }

  long pairs() {
    return pairs;
  }

  void checkEveryPage() throws IOException {
    data.checkEveryPage();
  }

  boolean hasMoreRows() {
    return nextRow < households;
  }

  /// Reads on until the row that reaches a number of pairs, or the last.
  Change.Pairs nextRows(long wantedPairs) throws IOException {
    var positions = new LongArrayList();
    var placements = new IntArrayList();
    var starts = IntArrayList.of(0);
    var segments = new IntArrayList();
    for (; hasMoreRows() && segments.size() < wantedPairs; nextRow++) {
      long table = seekTableEntry(nextRow);
      positions.add(tables.readLong());
      placements.add(tables.readInt());
      data.seek(table - tables.readInt());
      data.readVarint();
      data.readVarint();
      data.readList(segments);
      starts.add(segments.size());
    }
    return new Change.Pairs(
        Change.Pairs.LIVE,
        new Households(positions.toLongArray(), placements.toIntArray()),
        starts.toIntArray(),
        segments.toIntArray());
  }

  /// The digest of its lists. Rows are what is converted, so this shares little with that path.
  PairDigest digestOfLists() throws IOException {
    long[] hashes = new long[households];
    for (int ordinal = 0; ordinal < households; ordinal++) {
      seekTableEntry(ordinal);
      hashes[ordinal] = PairDigest.hashOfHousehold(tables.readLong(), tables.readInt());
    }
    data.seek(sectionsOffset);
    int[] firstSegments = data.readInts();
    long[] offsets = data.readLongs();
    var ordinals = new IntArrayList();
    var digest = new PairDigest.Builder();
    for (int section = 0; section < firstSegments.length; section++) {
      int segment = firstSegments[section];
      for (data.seek(offsets[section]); data.offset() < offsets[section + 1]; ordinals.clear()) {
        segment += data.readVarint();
        data.readList(ordinals);
        for (int i = 0; i < ordinals.size(); i++) {
          digest.add(hashes[ordinals.getInt(i)], segment);
        }
      }
    }
    return digest.build();
  }

  /// Returns the offset of the table that the entry is in.
  private long seekTableEntry(int ordinal) {
    long table = tableOffsets[ordinal / BLOCK_ROWS];
    tables.seek(table + (long) (ordinal % BLOCK_ROWS) * TABLE_ENTRY_BYTES);
    return table;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
