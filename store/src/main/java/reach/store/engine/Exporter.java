package reach.store.engine;

import static reach.store.HouseholdNumbers.BUCKETS;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.Detail;
import reach.change.DetailBatch;
import reach.change.SliceFormat;
import reach.sketch.Households;
import reach.store.Export;
import reach.store.Export.Cursor;
import reach.store.Export.Page;
import reach.store.Export.Stage;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.details.DetailReader;

/// Answers an [Export], and gives the checksum by which its result is compared.
record Exporter(LsmStore store, SnapshotReader reader) {
  private static final int SIZES_AT_ONCE = 4_096;

  /// A detail is about as large as this many pairs.
  private static final int DETAIL_WEIGHT = 8;

  Page page(Export asked) throws IOException {
    return switch (asked.cursor().stage()) {
      case ERASURES -> erasures(asked);
      case PAIRS -> pairs(asked);
      case DETAILS -> details(asked);
      case DONE -> new Page(SliceFormat.write(), asked.cursor());
    };
  }

  /// They go by position, since replicas may list them in different orders.
  private Page erasures(Export asked) throws IOException {
    int first = asked.cursor().bucket();
    int end = endBucket(first, store.erasedAt(reader.snapshot()).count(), asked.records());
    Households taken =
        store.erased(
            reader.snapshot(),
            each ->
                HouseholdNumbers.bucketAt(each.position()) >= first
                    && HouseholdNumbers.bucketAt(each.position()) < end
                    && asked.takesHousehold(each.placement()));
    return new Page(
        taken.size() == 0 ? SliceFormat.write() : SliceFormat.write(new Change.Erase(taken)),
        end < BUCKETS ? new Cursor(Stage.ERASURES, 0, end, 0) : Cursor.startOf(Stage.PAIRS));
  }

  private static int endBucket(int first, long inAllBuckets, int records) {
    return first
        + Math.clamp((long) BUCKETS * records / Math.max(1, inAllBuckets), 1, BUCKETS - first);
  }

  /// Some whole segments, or some buckets of one that is larger than a page.
  private Page pairs(Export asked) throws IOException {
    Cursor at = asked.cursor();
    int limit = at.endSegment() > 0 ? at.endSegment() : reader.sums(0).limit();
    var segments = new IntArrayList();
    int end = at.bucket() > 0 ? at.segment() : takeWhole(asked, limit, segments);
    int endBucket = BUCKETS;
    if (end == at.segment() && end < limit) {
      segments.add(end);
      endBucket = endBucket(at.bucket(), reader.size(end), asked.records());
      end += endBucket / BUCKETS;
    }
    var pairs = new PairsByDay(reader, number -> asked.takesHousehold(reader.placement(number)));
    if (!segments.isEmpty()) {
      store.readDays(
          reader.snapshot(), segments.toIntArray(), at.bucket(), endBucket, pairs.sink());
    }
    return new Page(
        pairs.toSlice(Change.Pairs.LIVE),
        end < limit
            ? new Cursor(Stage.PAIRS, end, endBucket % BUCKETS, limit)
            : Cursor.startOf(Stage.DETAILS));
  }

  /// Lists the segments that fit a page and have pairs, and returns the first that does not fit.
  private int takeWhole(Export asked, int limit, IntArrayList segments) {
    long room = asked.records();
    int segment = asked.cursor().segment();
    while (segment < limit) {
      int end = (int) Math.min(limit, (long) segment + SIZES_AT_ONCE);
      for (int size : reader.sizes(IntStream.range(segment, end).toArray())) {
        room -= Math.max(1, size);
        if (room < 0) {
          return segment;
        }
        if (size > 0) {
          segments.add(segment);
        }
        segment++;
      }
    }
    return segment;
  }

  private Page details(Export asked) throws IOException {
    Cursor at = asked.cursor();
    try (DetailReader details = store.details(reader.snapshot())) {
      int limit = at.endSegment() > 0 ? at.endSegment() : endOf(details.described());
      int end = (int) Math.min(limit, at.segment() + 1L + asked.records() / DETAIL_WEIGHT);
      var batch = new DetailBatch();
      for (Detail detail : end > 0 ? List.of(Detail.values()) : List.<Detail>of()) {
        details.forEach(
            detail,
            at.segment(),
            end - 1,
            (segment, bytes, offset, length) -> {
              if (asked.takesDetailsOf(segment)) {
                batch.set(detail, segment, Arrays.copyOfRange(bytes, offset, offset + length));
              }
            });
      }
      return new Page(
          batch.slices(1)[0],
          end < limit ? new Cursor(Stage.DETAILS, end, 0, limit) : Cursor.startOf(Stage.DONE));
    }
  }

  private static int endOf(RoaringBitmap segments) {
    return segments.isEmpty() ? 0 : segments.last() + 1;
  }

  /// See [reach.store.Store#checksum].
  long checksum() throws IOException {
    Hasher64 hasher = Hashing.xxh3_64();
    long[] sum = {reader.population() * hasher.hashLongToLong(-1)};
    reader.sums(0).forEach((segment, size) -> sum[0] += size * hasher.hashLongToLong(segment));
    sum[0] +=
        store
            .erasedAt(reader.snapshot())
            .mapToLong(
                each -> hasher.hashLongLongToLong(reader.position(each), reader.placement(each)))
            .sum();
    try (DetailReader details = store.details(reader.snapshot())) {
      for (Detail detail : Detail.values()) {
        details.forEach(
            detail,
            (segment, bytes, offset, length) ->
                sum[0] +=
                    hasher.hashLongLongLongToLong(
                        detail.code(), segment, hasher.hashBytesToLong(bytes, offset, length)));
      }
    }
    return sum[0];
  }
}
