package reach.store.engine.mend;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;
import static reach.store.HouseholdNumbers.BUCKETS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.HouseholdNumbers;
import reach.store.engine.state.Index;
import reach.store.file.FramePatcher;
import reach.store.file.Splices;
import reach.store.file.StoreFile;
import reach.store.log.LogFormat;
import reach.store.table.SizeTable;
import reach.store.table.TablesFormat;
import reach.store.table.TablesFormat.Bucket;
import reach.store.table.TablesFormat.Glimpse;
import reach.wire.Checksum;
import reach.wire.WireWriter;

/// Writes a damaged frame of the saved tables again: its counts from the store's own runs, and its
/// households from what is left of the frame and from another copy. That copy may number them
/// otherwise, so a draft counts only if it has the frame's checksum.
final class TablesDraft {
  /// The copy that a draft takes its households from.
  ///
  /// @param ahead whether to suppose that it lists some which this one has yet to get
  private record Source(int copy, boolean ahead) {}

  private final SavedCounts counts;
  private final Donors donors;
  private final long snapshot;
  private final int askedBuckets;

  /// For each copy, its households by bucket, for the range that was asked for last.
  private List<Map<Integer, List<Household>>> given = List.of();

  private int firstGiven = -1;

  TablesDraft(Index index, SavedCounts counts, Donors donors) {
    this.counts = counts;
    this.donors = donors;
    snapshot = index.newestBegun();
    askedBuckets = LeftTables.bucketsAtOnce(index);
  }

  /// @param before the sound content of the frame before it, or nothing
  Optional<byte[]> of(FramePatcher.Found frame, byte[] before) {
    TablesFormat.Listing earlier = TablesFormat.listingOf(before);
    return IntStream.iterate(0, copy -> copy == 0 || copy < given.size(), copy -> copy + 1)
        .boxed()
        .flatMap(copy -> Stream.of(new Source(copy, false), new Source(copy, true)))
        .map(source -> draft(frame.content(), earlier, source))
        .flatMap(draft -> Splices.of(frame.content(), draft))
        .filter(guess -> Checksum.of(guess) == frame.checksum())
        .findFirst();
  }

  private byte[] draft(byte[] damaged, TablesFormat.Listing earlier, Source source) {
    var out = new WireWriter();
    for (int next = earlier.nextBucket(); next < BUCKETS && out.size() < damaged.length; next++) {
      bucketAt(damaged, out.size(), next, source)
          .ifPresent(found -> found.write(counts::degree, out));
    }
    SizeTable sizes = counts.sizes();
    for (int page = earlier.nextPage(); out.size() < damaged.length; page++) {
      int used = sizes.nextUsedPage(page);
      // The runs do not show a page whose segments are all empty.
      int seen = TablesFormat.pageAt(damaged, out.size()).orElse(-1);
      page = seen >= page ? seen : used;
      if (page < 0) {
        break;
      }
      sizes.add(page << SizeTable.PAGE_BITS, 0);
      TablesFormat.writeSizes(page, sizes, out);
    }
    byte[] draft = damaged.clone();
    System.arraycopy(out.toBytes(), 0, draft, 0, Math.min(out.size(), draft.length));
    return draft;
  }

  /// Empty if the tables seem to have no part for it.
  private Optional<Bucket> bucketAt(byte[] damaged, int at, int bucket, Source source) {
    Optional<Glimpse> seen = TablesFormat.glimpse(damaged, at);
    List<Household> theirs = householdsOf(bucket, source.copy);
    if (seen.isPresent() && seen.get().bucket().number() == bucket) {
      return Optional.of(corrected(seen.get().bucket(), theirs));
    }
    boolean followed =
        seen.filter(Glimpse::countsAgree).isPresent()
            || TablesFormat.pageAt(damaged, at).isPresent();
    List<Household> saved =
        theirs.stream()
            .limit(source.ahead ? counts.numbersSeenIn(bucket) : theirs.size())
            .takeWhile(not(counts::isNumberedLater))
            .toList();
    return saved.isEmpty() || (followed && !counts.hasPairsIn(bucket))
        ? Optional.empty()
        : Optional.of(new Bucket(bucket, new BitSet(), Households.of(saved)));
  }

  /// A household's position and placement lie apart, and either tells which it is.
  static Bucket corrected(Bucket own, List<Household> theirs) {
    Map<Long, Household> byPosition = new HashMap<>();
    Map<Integer, Household> byPlacement = new HashMap<>();
    for (Household each : theirs) {
      byPosition.put(each.position(), each);
      byPlacement.put(each.placement(), each);
    }
    List<Household> corrected = new ArrayList<>();
    for (Household left : own.households().stream().toList()) {
      Household unknown =
          (isIn(own, left) && left.position() != 0) || corrected.size() >= theirs.size()
              ? left
              : theirs.get(corrected.size());
      corrected.add(
          byPosition.getOrDefault(
              left.position(), byPlacement.getOrDefault(left.placement(), unknown)));
    }
    return new Bucket(own.number(), own.free(), Households.of(corrected));
  }

  private static boolean isIn(Bucket bucket, Household household) {
    return HouseholdNumbers.bucketAt(household.position()) == bucket.number();
  }

  /// One copy's part of [Donors#households], from its tables and then its logs in order.
  static Households lend(List<StoreFile> files, Donors.Buckets wanted) {
    Set<Household> listed = new LinkedHashSet<>();
    for (StoreFile file : files) {
      try (var frames = FramePatcher.open(file, Long.MAX_VALUE)) {
        frames
            .all()
            .map(
                frame -> file.kind() == StoreFile.Kind.LOG ? inLog(frame, wanted) : inTables(frame))
            .flatMap(Households::stream)
            .filter(each -> wanted.has(HouseholdNumbers.bucketAt(each.position())))
            .forEach(listed::add);
      } catch (IOException | InternalError _) {
        // Another file or copy may list those that are wanted.
      }
    }
    return Households.of(List.copyOf(listed));
  }

  private static Households inLog(FramePatcher.Found frame, Donors.Buckets wanted) {
    return frame.isSound() && LogFormat.snapshotOf(frame.content()) <= wanted.through()
        ? LogFormat.outlineOf(frame.content()).numbered()
        : Households.NONE;
  }

  private static Households inTables(FramePatcher.Found frame) {
    if (frame.isSound()) {
      return TablesFormat.listingOf(frame.content()).households();
    }
    List<Household> found = new ArrayList<>();
    for (Glimpse seen : TablesFormat.glimpses(frame.content())) {
      Bucket bucket = seen.bucket();
      bucket.households().stream().filter(each -> isIn(bucket, each)).forEach(found::add);
    }
    return Households.of(found);
  }

  private List<Household> householdsOf(int bucket, int copy) {
    int first = bucket - bucket % askedBuckets;
    if (first != firstGiven) {
      firstGiven = first;
      given =
          donors.households(new Donors.Buckets(first, first + askedBuckets, snapshot)).stream()
              .map(
                  all ->
                      all.stream()
                          .collect(groupingBy(each -> HouseholdNumbers.bucketAt(each.position()))))
              .toList();
    }
    return copy < given.size() ? given.get(copy).getOrDefault(bucket, List.of()) : List.of();
  }
}
