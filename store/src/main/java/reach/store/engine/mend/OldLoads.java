package reach.store.engine.mend;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.engine.Recovery;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.write.NewFiles;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.RadixSort;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DamagedScan;
import reach.store.run.Run;
import reach.store.table.HouseholdTable;
import reach.store.tree.Holes;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Takes what a copy has lost of an open load that is older than its logs from other copies.
///
/// A load's runs overlap, so no count shows that it is whole. Instead each copy knows just which
/// ranges of its runs it cannot read. Copies agree on the order of *cells*, which are the pairs of
/// one segment and bucket. So a copy gives only whole cells, and every cell that is lost must come
/// from some copy. A load only grows, and the logs have the batches that such a copy still lacks.
record OldLoads(TreeName name, Index index, Donors donors, NewFiles created) {
  private static final int MOST_BORROWED = 1 << 18;

  /// Gives the old tree if some cell is lost in every copy.
  Tree mended(Predicate<Run> isDamaged) throws IOException {
    Tree old = index.tree(name);
    var holes = new Holes();
    List<Run> runs = LostLoads.loggedRuns(name, index, created);
    long clean = old.runs().mapToLong(run -> run.summary().cleanThrough()).min().orElseThrow();
    for (Run run : LostDays.mapped(old, holes).runs().toList()) {
      if (isDamaged.test(run)) {
        var sound = new DamagedScan(run, 0, Records.END, holes);
        runs.addAll(write(sound, run.records(), run.summary().mask(), clean));
      } else {
        runs.add(run);
      }
    }
    HouseholdTable households = Recovery.numbersIn(index, 0, HouseholdNumbers.BUCKETS);
    for (long lost = holes.firstFrom(0); lost != Records.END; ) {
      var wanted =
          new Donors.WantedLoad(
              index.totals().era(),
              index.oldest(),
              name.number(),
              name.day(),
              cellOf(lost),
              MOST_BORROWED);
      Optional<Donors.Staged> given =
          donors.staged(wanted).stream()
              .filter(each -> each.until() > wanted.from())
              .max(Comparator.comparingLong(Donors.Staged::until));
      if (given.isEmpty()) {
        return old;
      }
      long[] records = recordsOf(given.get(), households);
      runs.addAll(write(RecordSource.of(records), records.length, Records.maskOf(records), clean));
      lost = holes.firstFrom(given.get().until());
    }
    return Tree.EMPTY.with(runs);
  }

  private List<Run> write(RecordSource source, long records, long mask, long cleanThrough)
      throws IOException {
    var content = new NewFiles.Content(name, source, records, mask, cleanThrough);
    return created.write(content, new long[0], _ -> null);
  }

  private long[] recordsOf(Donors.Staged given, HouseholdTable households) {
    var records = new Longs();
    for (int segment : given.declared()) {
      records.add(Records.of(segment, 0) | Records.REMOVAL);
    }
    Households theirs = given.pairs().households();
    for (int i = 0; i < theirs.size(); i++) {
      int number = households.find(theirs.positions()[i], theirs.placements()[i]);
      if (number != SnapshotReader.ABSENT) {
        records.add(Records.of(given.pairs().segments()[i], number));
      } else if (given.pairs().snapshot() <= index.totals().snapshot()) {
        // Otherwise it is of a batch that this copy has yet to apply.
        throw new Refusal(Reason.DAMAGED, "another copy has a household that this one never had");
      }
    }
    new RadixSort().sortDistinct(records);
    return records.toArray();
  }

  /// One copy's part of [Donors#staged].
  static Optional<Donors.Staged> lend(Index index, Donors.WantedLoad lost) throws IOException {
    TreeName name = TreeName.staged(lost.load(), lost.day());
    if (index.totals().era() != lost.era()
        || index.totals().snapshot() < lost.atLeast()
        || !LostLoads.isOpen(lost.load(), index)) {
      return Optional.empty();
    }
    var holes = new Holes();
    RecordSource source = soundPartOf(name, index, lost.from(), holes);
    var records = new Longs();
    long until = Records.END;
    for (; until == Records.END && source.has(1); source.at++) {
      long cell = cellOf(source.records[source.at]);
      if (records.size >= lost.mostPairs() && cell > records.values[records.size - 1]) {
        until = cell;
      }
      records.add(source.records[source.at]);
    }
    // Each run has been read past `until`, so every hole before that is known.
    long hole = holes.firstFrom(lost.from());
    long end = hole < until ? cellOf(hole) : until;
    long[] whole = Arrays.stream(records.toArray()).filter(record -> record < end).toArray();
    long[] pairs = Arrays.stream(whole).filter(record -> Records.sign(record) > 0).toArray();
    int[] declared =
        Arrays.stream(whole)
            .filter(record -> Records.sign(record) < 0)
            .mapToInt(Records::major)
            .toArray();
    HouseholdTable table = Recovery.numbersIn(index, 0, HouseholdNumbers.BUCKETS);
    return Optional.of(
        new Donors.Staged(
            end, declared, LostPairs.byFingerprint(index.newestBegun(), pairs, table)));
  }

  private static RecordSource soundPartOf(TreeName name, Index index, long from, Holes holes)
      throws IOException {
    List<RecordSource> sources = new ArrayList<>();
    var sizes = new Longs();
    for (Run run : LostDays.mapped(index.tree(name), holes).runs().toList()) {
      sources.add(new DamagedScan(run, from, Records.END, holes));
      sizes.add(run.records());
    }
    Generation active = index.active();
    long[] unflushed = active == null ? new long[0] : LostLoads.stagedIn(active, name);
    sources.add(RecordSource.of(unflushed));
    sizes.add(unflushed.length);
    return Merge.UNION.of(sources, sizes.toArray()).filtered(record -> record >= from);
  }

  /// The lowest record of a record's cell.
  private static long cellOf(long record) {
    int bucket = HouseholdNumbers.bucket(Records.minor(record));
    return Records.of(Records.major(record), HouseholdNumbers.of(bucket, 0));
  }
}
