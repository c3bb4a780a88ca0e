package reach.store.engine.mend;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.engine.mend.LeftErasures.UNKNOWN;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.sketch.Household;
import reach.store.Donors;
import reach.store.HouseholdNumbers;
import reach.store.engine.Recovery;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.file.Disk;
import reach.store.file.StoreFile;
import reach.store.table.HouseholdTable;
import reach.store.table.SizeTable;
import reach.store.table.TablesFormat;
import reach.store.table.TablesFormat.Bucket;
import reach.wire.WireWriter;

/// Writes the saved tables anew where no checksum can confirm [a draft][TablesDraft].
///
/// | part | comes from | confirmed by |
/// |---|---|---|
/// | sizes and degrees | the store's own runs | the caller's scrub |
/// | a household | any copy's tables or logs | [Votes] |
/// | its number | what is left of its bucket, or a copy that numbers the rest alike | [SameRows] |
/// | an erasure | any copy's tables or logs | [Votes], and that the household has no pair |
/// | erasures that no copy has | the households with no pair | their count |
final class VotedTables {
  private record Erased(int place, Household household) {}

  private final Index index;
  private final Index.SavedTables saved;
  private final SavedCounts counts;
  private final Donors donors;
  private final Votes.Quorum quorum;
  private final LeftErasures ownErasures;
  private final int[] erased;
  private final LostChecksum lostChecksum = new LostChecksum();

  /// The buckets that differ from what is left of them.
  private final BitSet changed = new BitSet();

  /// The numbers of the households that have no pair, and of those that nothing confirms.
  private final RoaringBitmap idle = new RoaringBitmap();

  private final RoaringBitmap doubtful = new RoaringBitmap();

  private VotedTables(
      Index index, Index.SavedTables saved, SavedCounts counts, Donors donors, Votes.Quorum quorum)
      throws IOException {
    this.index = index;
    this.saved = saved;
    this.counts = counts;
    this.donors = donors;
    this.quorum = quorum;
    ownErasures = new LeftErasures(index);
    erased = new int[Math.max(0, ownErasures.saved())];
    Arrays.setAll(erased, at -> ownErasures.isCertain(at) ? ownErasures.numberAt(at) : UNKNOWN);
  }

  /// Writes them to a new file. Empty if they cannot be confirmed.
  static Optional<Index.SavedTables> rewrite(
      Index index,
      StoreFile file,
      Folder folder,
      SavedCounts counts,
      Donors donors,
      Votes.Quorum quorum)
      throws IOException {
    Index.SavedTables saved = requireNonNull(index.tables());
    return new VotedTables(index, saved, counts, donors, quorum).write(file, folder);
  }

  private Optional<Index.SavedTables> write(StoreFile file, Folder folder) throws IOException {
    Index.SavedTables written;
    boolean deduced;
    try (Disk.Output output = folder.disk().open(file.path(), 0)) {
      var format = new TablesFormat(file, output);
      int step = LeftTables.bucketsAtOnce(index);
      for (int first = 0; first < BUCKETS; first += step) {
        int end = Math.min(BUCKETS, first + step);
        writeBuckets(new Donors.Buckets(first, end, index.newestBegun()), format);
      }
      SizeTable sizes = counts.sizes();
      for (int page = sizes.nextUsedPage(0); page >= 0; page = sizes.nextUsedPage(page + 1)) {
        int number = page;
        byte[] _ = append(format, out -> TablesFormat.writeSizes(number, sizes, out));
      }
      doubtImpossibleErasures();
      deduced = IntStream.of(erased).anyMatch(number -> number == UNKNOWN);
      if (!completeErasures()) {
        return Optional.empty();
      }
      byte[] _ = append(format, out -> TablesFormat.writeErased(erased, out));
      written = new Index.SavedTables(file, format.finish(), saved.generation());
    }
    Index next = index.with(written);
    // A count of the idle households proves nothing if one of them may have been lost.
    boolean confirmed =
        (!deduced || written.bytes() == saved.bytes())
            && quorumSuffices(written)
            && hasEveryUsedNumber(next)
            && new SameRows(next, donors).confirm(changed);
    return confirmed ? Optional.of(written) : Optional.empty();
  }

  private boolean quorumSuffices(Index.SavedTables written) throws IOException {
    return quorum == Votes.Quorum.A_SOUND_FRAME
        || checksumsOf(written).equals(checksumsOf(saved))
        || (quorum == Votes.Quorum.TWO_DAMAGED_FRAMES && lostChecksum.showsIn(saved, donors));
  }

  private static List<Integer> checksumsOf(Index.SavedTables tables) throws IOException {
    List<Integer> checksums = new ArrayList<>();
    LeftTables.forEachFrame(tables.file(), tables.bytes(), each -> checksums.add(each.checksum()));
    return checksums;
  }

  private byte[] append(TablesFormat format, Consumer<WireWriter> part) throws IOException {
    var out = new WireWriter();
    part.accept(out);
    byte[] bytes = out.toBytes();
    lostChecksum.notePart(bytes);
    format.append(bytes);
    return bytes;
  }

  private void writeBuckets(Donors.Buckets range, TablesFormat format) throws IOException {
    var left = new LeftTables(index, range);
    List<Donors.Roster> rosters = new ArrayList<>(donors.rosters(index.totals().era(), range));
    rosters.add(left.roster(ownErasures));
    var households = new Votes<Household>(quorum);
    List<Numbering> numberings = rosters.stream().map(each -> count(each, households)).toList();
    Map<Integer, List<Household>> believed =
        households.believed().stream().collect(groupingBy(Numbering::bucketOf));
    List<Optional<Bucket>> kept =
        IntStream.range(range.first(), range.end())
            .mapToObj(
                number ->
                    left.part(number)
                        .flatMap(
                            part ->
                                kept(part, believed.getOrDefault(number, List.of()), households)))
            .toList();
    var mended = new Numbering();
    kept.forEach(bucket -> bucket.ifPresent(mended::putAll));
    List<Numbering> alike = numberings.stream().filter(mended::agreesWith).toList();
    for (int number = range.first(); number < range.end(); number++) {
      Optional<Bucket> own = kept.get(number - range.first());
      Optional<Bucket> bucket = own.isPresent() ? own : borrowed(number, alike, households);
      if (bucket.isPresent()) {
        mended.putAll(bucket.get());
        byte[] bytes = append(format, out -> bucket.get().write(counts::degree, out));
        changed.set(number, left.part(number).filter(part -> part.readsAs(bytes)).isEmpty());
      }
    }
    for (Household each : mended.households()) {
      int number = mended.numberOf(each).orElseThrow();
      if (counts.degree(number) == 0 && !counts.isNumberedLater(each)) {
        idle.add(number);
      }
      if (!households.believes(each)) {
        doubtful.add(number);
      }
    }
    takeErasures(rosters, mended);
  }

  /// Returns its numbers, but for the households that this copy's own logs will number.
  private Numbering count(Donors.Roster roster, Votes<Household> votes) {
    var numbering = new Numbering();
    List<Household> listed = roster.households().stream().toList();
    for (int i = 0; i < listed.size(); i++) {
      votes.add(listed.get(i), roster.sound().get(i));
      if (!counts.isNumberedLater(listed.get(i))) {
        numbering.put(roster.numbers()[i], listed.get(i));
      }
    }
    return numbering;
  }

  /// Other copies may have forgotten a household that no record names, so it needs no vote.
  private Optional<Bucket> kept(
      LeftTables.Part part, List<Household> believed, Votes<Household> votes) {
    if (part.sound()) {
      return Optional.of(part.bucket());
    }
    Bucket bucket = TablesDraft.corrected(part.bucket(), believed);
    var numbering = new Numbering();
    numbering.putAll(bucket);
    List<Household> listed = bucket.households().stream().toList();
    boolean whole =
        bucket.free().length() <= listed.size() + bucket.free().cardinality()
            && listed.stream().distinct().count() == listed.size()
            && listed.stream().allMatch(each -> Numbering.bucketOf(each) == bucket.number())
            && listed.stream()
                .filter(each -> !votes.believes(each))
                .noneMatch(each -> counts.used().contains(numbering.numberOf(each).orElseThrow()));
    return whole ? Optional.of(bucket) : Optional.empty();
  }

  private static Optional<Bucket> borrowed(
      int number, List<Numbering> copies, Votes<Household> votes) {
    return copies.stream()
        .map(copy -> copy.bucket(number))
        .filter(bucket -> bucket.households().size() > 0)
        .filter(bucket -> bucket.households().stream().allMatch(votes::believes))
        .max(Comparator.comparingInt(bucket -> bucket.households().size()));
  }

  private void takeErasures(List<Donors.Roster> rosters, Numbering mended) {
    var votes = new Votes<Erased>(quorum);
    for (Donors.Roster roster : rosters) {
      for (Donors.Erasure each : roster.erasures()) {
        votes.add(new Erased(each.place(), each.household()), each.certain());
      }
    }
    for (Erased each : votes.believed()) {
      if (each.place < erased.length && !ownErasures.isCertain(each.place)) {
        mended.numberOf(each.household).ifPresent(number -> erased[each.place] = number);
      }
    }
  }

  /// Copies that are damaged alike may agree on a household that has a pair, or on one twice.
  private void doubtImpossibleErasures() {
    var seen = new RoaringBitmap();
    var twice =
        RoaringBitmap.bitmapOf(IntStream.of(erased).filter(n -> !seen.checkedAdd(n)).toArray());
    for (int place = 0; place < erased.length; place++) {
      int number = erased[place];
      if (!ownErasures.isCertain(place) && (twice.contains(number) || !idle.contains(number))) {
        erased[place] = UNKNOWN;
      }
    }
  }

  /// Says whether all are known. The order of those that are in no log no longer matters.
  private boolean completeErasures() {
    int[] missing = IntStream.range(0, erased.length).filter(at -> erased[at] == UNKNOWN).toArray();
    RoaringBitmap others = RoaringBitmap.andNot(idle, RoaringBitmap.bitmapOf(erased));
    for (int place = erased.length; place < ownErasures.count(); place++) {
      others.remove(ownErasures.numberAt(place));
    }
    if (others.getCardinality() == missing.length) {
      for (int i = 0; i < missing.length; i++) {
        erased[missing[i]] = others.select(i);
      }
    }
    RoaringBitmap all = RoaringBitmap.bitmapOf(erased);
    return ownErasures.saved() == all.getCardinality() && idle.contains(all);
  }

  private boolean hasEveryUsedNumber(Index next) throws IOException {
    HouseholdTable table = Recovery.numbersIn(next, 0, BUCKETS);
    RoaringBitmap used = RoaringBitmap.or(counts.used(), RoaringBitmap.bitmapOf(erased));
    // A free number looks erased.
    return !RoaringBitmap.intersects(used, doubtful)
        && used.stream()
            .allMatch(
                number ->
                    HouseholdNumbers.ordinal(number)
                            < table.numbersIn(HouseholdNumbers.bucket(number))
                        && (counts.degree(number) == 0 || !table.isErased(number)));
  }
}
