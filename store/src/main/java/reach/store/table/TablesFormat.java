package reach.store.table;

import static reach.store.HouseholdNumbers.bucketAt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.file.Disk;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.record.LittleEndian;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A file of the [Tables] at one snapshot, from which the change log brings them up to date. It is
/// [Frames], each of which has any number of these parts, as [WireWriter] writes them:
///
///     1  a bucket's households in order of number: positions, placements, degrees (packed)
///     2  a page of sizes: its number, the gaps between its segments (packed), their sizes (packed)
///     3  the erased households' numbers, in order of erasure
///     4  a bucket with free numbers: the bucket, a bitmap of those, and the others as in 1
///
/// It may list households of later snapshots too. They have no pairs, and keep their numbers.
public final class TablesFormat {
  private static final int HOUSEHOLDS = 1;
  private static final int SIZES = 2;
  private static final int ERASED = 3;
  private static final int HOUSEHOLDS_WITH_GAPS = 4;
  private static final int FRAME_BYTES = 1 << 18;
  private static final int PAGE = 1 << SizeTable.PAGE_BITS;

  /// What one part lists.
  ///
  /// @param households those of the ordinals that are not free, in order
  public record Bucket(int number, BitSet free, Households households) {
    public void write(IntUnaryOperator degreeOf, WireWriter out) {
      int[] degrees = new int[households.size()];
      for (int i = 0, ordinal = -1; i < degrees.length; i++) {
        ordinal = free.nextClearBit(ordinal + 1);
        degrees[i] = degreeOf.applyAsInt(HouseholdNumbers.of(number, ordinal));
      }
      if (free.isEmpty()) {
        out.writeVarint(HOUSEHOLDS);
      } else {
        out.writeVarint(HOUSEHOLDS_WITH_GAPS);
        out.writeVarint(number);
        out.writeLongs(free.toLongArray());
      }
      households.write(out);
      out.writePacked(degrees, degrees.length);
    }
  }

  /// The households of one frame, and where the next goes on.
  public record Listing(List<Bucket> buckets, int nextBucket, int nextPage) {
    public Households households() {
      return Households.concatenate(buckets.stream().map(Bucket::households).toList());
    }
  }

  /// A bucket as a damaged frame has it.
  ///
  /// @param countsAgree whether it gives the number of its households alike all three times
  /// @param degreesAt where its households end
  public record Glimpse(Bucket bucket, boolean countsAgree, int at, int degreesAt) {}

  private final StoreFile file;
  private final Disk.Output output;
  private final int[] gaps = new int[PAGE];
  private final int[] sizes = new int[PAGE];
  private WireWriter out = new WireWriter();
  private long length;

  /// For writing a file part by part.
  public TablesFormat(StoreFile file, Disk.Output output) {
    this.file = file;
    this.output = output;
  }

  /// Writes and syncs the tables as a reader sees them, and returns the file's length.
  ///
  /// @param update where the tables stood at its snapshot
  /// @param erased how many households its snapshot has erased
  public static long write(
      Disk disk,
      StoreFile file,
      Tables tables,
      SnapshotReader reader,
      Tables.Update update,
      int erased)
      throws IOException {
    try (Disk.Output output = disk.open(file.path(), 0)) {
      var format = new TablesFormat(file, output);
      for (int bucket = 0; bucket < HouseholdNumbers.BUCKETS; bucket++) {
        format.writeBucket(tables.households(), reader, bucket);
      }
      SizeTable sizes = tables.sizes();
      for (int page = sizes.nextUsedPage(0); page >= 0; page = sizes.nextUsedPage(page + 1)) {
        tables.sizesIn(page, update, format.sizes);
        writeSizes(page, format.sizes, format.gaps, format.out);
        format.endFrameOver(FRAME_BYTES);
      }
      writeErased(tables.households().firstErased(erased).toArray(), format.out);
      return format.finish();
    }
  }

  /// The last part.
  public static void writeErased(int[] numbers, WireWriter out) {
    out.writeVarint(ERASED);
    out.writeInts(numbers);
  }

  public void append(byte[] part) throws IOException {
    out.writeRaw(part);
    endFrameOver(FRAME_BYTES);
  }

  /// Syncs the file, and returns its length.
  public long finish() throws IOException {
    endFrameOver(0);
    output.sync();
    return length;
  }

  private void writeBucket(HouseholdTable table, SnapshotReader reader, int bucket)
      throws IOException {
    int count = reader.numbersIn(bucket);
    if (count == 0) {
      return;
    }
    HouseholdTable.Ordinals ordinals = table.copyOf(bucket, count);
    new Bucket(bucket, ordinals.free(), ordinals.households()).write(reader::degree, out);
    endFrameOver(FRAME_BYTES);
  }

  /// The part for one page.
  public static void writeSizes(int page, SizeTable table, WireWriter out) {
    int[] sizes = new int[PAGE];
    table.copyPage(page, sizes);
    writeSizes(page, sizes, new int[PAGE], out);
  }

  /// Leaves out the empty segments, without a branch since they lie at random.
  private static void writeSizes(int page, int[] sizes, int[] gaps, WireWriter out) {
    int count = 0;
    for (int i = 0; i < PAGE; i++) {
      int size = sizes[i];
      sizes[count] = size;
      gaps[count] = i;
      count += -size >>> 31;
    }
    for (int i = count - 1; i > 0; i--) {
      gaps[i] -= gaps[i - 1];
    }
    out.writeVarint(SIZES);
    out.writeVarint(page);
    out.writePacked(gaps, count);
    out.writePacked(sizes, count);
  }

  private void endFrameOver(int bytes) throws IOException {
    if (out.size() > bytes) {
      byte[] frame = Frames.frame(file, length, out.toBytes());
      output.write(frame, frame.length);
      length += frame.length;
      out = new WireWriter();
    }
  }

  /// Fills empty tables from a file.
  public static void read(StoreFile file, long length, Tables tables) throws IOException {
    file.expectLength(length);
    try (var frames = new Frames(file, 0, length)) {
      while (frames.hasNext()) {
        for (var in = new WireReader(frames.next()); in.hasMore(); ) {
          switch ((int) in.readVarint()) {
            case HOUSEHOLDS -> readBucket(in, tables.households(), 0, new BitSet());
            case HOUSEHOLDS_WITH_GAPS ->
                readBucket(
                    in, tables.households(), (int) in.readVarint(), BitSet.valueOf(in.readLongs()));
            case SIZES -> readSizes(in, tables.sizes());
            case ERASED -> tables.households().markErased(in.readInts());
            default -> throw file.damaged("has a part of an unknown kind");
          }
        }
      }
    }
  }

  /// It may be tried on a damaged frame.
  public static Listing listingOf(byte[] frame) {
    int bucket = -1;
    int page = -1;
    List<Bucket> buckets = new ArrayList<>();
    for (var in = new WireReader(frame); in.hasMore(); ) {
      int kind = (int) in.readVarint();
      var free = new BitSet();
      if (kind == HOUSEHOLDS_WITH_GAPS) {
        bucket = (int) in.readVarint();
        free = BitSet.valueOf(in.readLongs());
      }
      switch (kind) {
        case HOUSEHOLDS, HOUSEHOLDS_WITH_GAPS -> {
          Households listed = Households.read(in);
          bucket = kind == HOUSEHOLDS ? bucketAt(listed.positions()[0]) : bucket;
          buckets.add(new Bucket(bucket, free, listed));
          int[] _ = in.readPacked();
        }
        case SIZES -> {
          page = (int) in.readVarint();
          int[] _ = in.readPacked();
          int[] _ = in.readPacked();
        }
        case ERASED -> in.readInts();
        default -> throw new Refusal(Reason.DAMAGED, "the tables have a part of an unknown kind");
      }
    }
    return new Listing(buckets, bucket + 1, page + 1);
  }

  /// The buckets anywhere in a damaged frame whose counts agree.
  public static List<Glimpse> glimpses(byte[] frame) {
    List<Glimpse> found = new ArrayList<>();
    for (int at = 0; at < frame.length; at++) {
      Optional<Glimpse> seen = glimpse(frame, at).filter(Glimpse::countsAgree);
      if (seen.isPresent()) {
        found.add(seen.get());
        at = lastByteOf(seen.get(), frame);
      }
    }
    return found;
  }

  /// Degrees can look like the start of a bucket, which would hide the real ones after it. So they
  /// are passed over, if another bucket begins just where they end.
  private static int lastByteOf(Glimpse seen, byte[] frame) {
    try {
      var in = new WireReader(Arrays.copyOfRange(frame, seen.degreesAt(), frame.length));
      int[] _ = in.readPacked();
      int end = seen.degreesAt() + in.position();
      return glimpse(frame, end).filter(Glimpse::countsAgree).isPresent()
          ? end - 1
          : seen.degreesAt();
    } catch (Refusal | IndexOutOfBoundsException _) {
      return seen.degreesAt();
    }
  }

  /// The bucket that seems to begin at an offset of a damaged frame.
  public static Optional<Glimpse> glimpse(byte[] frame, int at) {
    if (frame[at] != HOUSEHOLDS && frame[at] != HOUSEHOLDS_WITH_GAPS) {
      return Optional.empty();
    }
    try {
      var in = new WireReader(Arrays.copyOfRange(frame, at, frame.length));
      boolean gaps = in.readVarint() == HOUSEHOLDS_WITH_GAPS;
      long named = gaps ? in.readVarint() : 0;
      BitSet free = gaps ? BitSet.valueOf(in.readLongs()) : new BitSet();
      int countAt = at + in.position();
      int count = in.readCount(Long.BYTES + Integer.BYTES);
      int positionsAt = at + in.position();
      int width = positionsAt - countAt;
      int placementsAt = positionsAt + Long.BYTES * count + width;
      int degreesAt = placementsAt + Integer.BYTES * count;
      var listed = new Households(new long[count], new int[count]);
      for (int i = 0; i < count; i++) {
        listed.positions()[i] = LittleEndian.longAt(frame, positionsAt + Long.BYTES * i);
        listed.placements()[i] = LittleEndian.intAt(frame, placementsAt + Integer.BYTES * i);
      }
      boolean agree =
          IntStream.of(placementsAt - width, degreesAt)
              .allMatch(
                  again -> Arrays.equals(frame, countAt, positionsAt, frame, again, again + width));
      long bucket = gaps ? named : bucketAt(listed.positions()[0]);
      return Optional.of(new Glimpse(new Bucket((int) bucket, free, listed), agree, at, degreesAt))
          .filter(_ -> bucket >= 0 && bucket < HouseholdNumbers.BUCKETS);
    } catch (Refusal | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  /// The page of sizes that seems to begin there.
  public static OptionalInt pageAt(byte[] frame, int at) {
    long page =
        new WireReader(Arrays.copyOf(Arrays.copyOfRange(frame, at + 1, at + 4), 4)).readVarint();
    return frame[at] == SIZES && page <= Integer.MAX_VALUE / PAGE
        ? OptionalInt.of((int) page)
        : OptionalInt.empty();
  }

  /// @param bucket matters only if some ordinals are free
  private static void readBucket(WireReader in, HouseholdTable table, int bucket, BitSet free) {
    Households households = Households.read(in);
    int[] degrees = in.readPacked();
    if (!table.keeps(degrees.length == 0 ? bucket : bucketAt(households.positions()[0]))) {
      return;
    }
    for (int ordinal = 0, i = 0; i < degrees.length || ordinal < free.length(); ordinal++) {
      if (free.get(ordinal)) {
        table.appendFree(bucket);
      } else {
        int number = table.append(households.positions()[i], households.placements()[i]);
        table.addDegree(number, degrees[i++]);
      }
    }
  }

  private static void readSizes(WireReader in, SizeTable table) {
    int segment = (int) in.readVarint() * PAGE;
    // Even a page of empty segments counts as used, since an older snapshot has sizes in it.
    table.add(segment, 0);
    int[] gaps = in.readPacked();
    int[] sizes = in.readPacked();
    for (int i = 0; i < gaps.length; i++) {
      segment += gaps[i];
      table.add(segment, sizes[i]);
    }
  }
}
