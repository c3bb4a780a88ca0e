package reach.expiry;

import static reach.base.Checks.require;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ExpiryRule;
import reach.base.Deadline;
import reach.change.Change;
import reach.change.Days;
import reach.change.SliceFormat;
import reach.log.BlockParts;
import reach.manifest.Expiry;
import reach.manifest.LoadContents;
import reach.names.Dictionary;

/// Applies the rules to changes on their way into the log. One that touches no segment under a rule
/// stays as it is, and needs no date.
public record Dating(ExpiryClient expiry, Dictionary dictionary, int groups) {
  /// Dates a batch's rows in the segments that expire, and drops the adds that are due already.
  ///
  /// @param parts with at most one record in each slice, which is of pairs
  /// @param named the batch's day, or null for that of its commit
  public DatedParts batch(
      BlockParts parts, boolean staged, @Nullable LocalDate named, Deadline deadline) {
    Expiry state = expiry.known();
    if (named != null && Days.of(named) > state.today() + 1) {
      VotedDate date = expiry.date(deadline);
      require(
          Days.of(named) <= date.day() + 1,
          "day is %s, but it must not be after tomorrow, %s"
              .formatted(named, Days.dateOf(date.day() + 1)));
      state = date.state();
    }
    if (staged ? named == null : state.rules().isEmpty()) {
      return new DatedParts(parts, state.terms());
    }
    List<Change.Pairs> slices = Stream.of(parts.slices()).map(Dating::pairsIn).toList();
    RoaringBitmap covered = coverageOf(state).all();
    boolean expires = slices.stream().anyMatch(pairs -> pairs.hasAny(covered));
    if (!expires && !staged) {
      return new DatedParts(parts, state.terms());
    }
    VotedDate date = expires ? expiry.date(deadline) : new VotedDate(state.today(), state);
    state = date.state();
    // A store keeps a tree for each day of a load.
    int day = named == null ? date.day() : Math.max(Days.of(named), dueUnderAnyRule(state));
    var dated = new DatedSlices(coverageOf(state), day, state.today());
    byte[][] written = slices.stream().map(dated::write).toArray(byte[][]::new);
    Expiry.Terms terms = expires ? state.datedTerms() : state.terms();
    return new DatedParts(parts.withSlices(written), terms.dropping(dated.expired()));
  }

  private static int dueUnderAnyRule(Expiry state) {
    return Math.max(Days.NONE + 1, state.today() - ExpiryRule.MAX_DAYS);
  }

  private static Change.Pairs pairsIn(byte[] slice) {
    return slice.length == 0
        ? Change.Pairs.NONE
        : (Change.Pairs) SliceFormat.read(slice).getFirst();
  }

  /// The rules that a load would be committed by now.
  public LoadRules rulesFor(LoadContents contents, Deadline deadline) {
    Expiry state = expiry.read(deadline);
    dictionary.sync(deadline);
    RoaringBitmap segments = contents.readSegments();
    SortedMap<Integer, RoaringBitmap> byDays = new TreeMap<>();
    if (!RoaringBitmap.intersects(segments, coverageOf(state).all())) {
      var unused = new VotedDate(state.today(), state);
      return new LoadRules(unused, state.terms().forLoadOf(contents.rows()), byDays);
    }
    VotedDate date = expiry.date(deadline);
    Coverage coverage = coverageOf(date.state());
    for (int segment : RoaringBitmap.and(segments, coverage.all())) {
      byDays.computeIfAbsent(coverage.daysOf(segment), _ -> new RoaringBitmap()).add(segment);
    }
    return new LoadRules(date, date.state().datedTerms().forLoadOf(contents.rows()), byDays);
  }

  /// Commits a load. Its batches may have become due since they came.
  ///
  /// @param emptied other segments, which lose all their pairs in the same snapshot
  /// @param resetsDays whether a pair that stays takes the load's day, even if its own is later
  public DatedParts commit(long load, LoadRules rules, RoaringBitmap emptied, boolean resetsDays) {
    List<Change> changes = new ArrayList<>();
    if (!emptied.isEmpty()) {
      changes.add(new Change.Delete(emptied));
    }
    RoaringBitmap segments = rules.expiring();
    if (segments.isEmpty()) {
      changes.add(new Change.Commit(load));
      return sharing(changes, rules.terms());
    }
    VotedDate date = rules.date();
    if (resetsDays) {
      // The load's days raise this one. Over no day at all, a replica of 0.7.0 would lose them.
      changes.add(new Change.Redate(dueUnderAnyRule(date.state()), segments));
    }
    changes.add(new Change.Commit(load, date.day(), segments));
    rules.byDays().forEach((days, some) -> changes.add(date.expire(days, some)));
    return sharing(changes, rules.terms());
  }

  private DatedParts sharing(List<Change> changes, Expiry.Terms terms) {
    return new DatedParts(BlockParts.sharing(groups, changes.toArray(Change[]::new)), terms);
  }

  /// What setting or ending a rule does to its segments. Their pairs are dated today if they begin
  /// to expire, and keep their days if they only pass to another rule.
  ///
  /// @param fitOneChange whether some segments are few enough for what a shorter rule makes due to
  ///   go in the same snapshot. Otherwise that is left to the rule's sweep.
  public DatedParts rule(
      ExpiryRule rule, Predicate<RoaringBitmap> fitOneChange, Deadline deadline) {
    VotedDate date = expiry.date(deadline);
    Expiry state = date.state();
    dictionary.sync(deadline);
    Coverage coverage = coverageOf(state);
    int before = coverage.daysOf(rule.prefix());
    int after = new Coverage(state.rulesWith(rule), dictionary.names()).daysOf(rule.prefix());
    RoaringBitmap segments = coverage.under(rule.prefix());
    segments.runOptimize();
    BlockParts parts = BlockParts.sharing(groups);
    if ((before == 0) != (after == 0)) {
      int day = after == 0 ? Days.NONE : date.day();
      parts = BlockParts.sharing(groups, new Change.Redate(day, segments));
    } else if (after < before && fitOneChange.test(segments)) {
      parts = BlockParts.sharing(groups, date.expire(after, segments));
    }
    return new DatedParts(parts, state.datedTerms());
  }

  private Coverage coverageOf(Expiry state) {
    return new Coverage(state.rules(), dictionary.names());
  }
}
