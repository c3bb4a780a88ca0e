package reach.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.Days;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.DayDigest;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.LsmStore;

class ComparisonTest {
  private static final int DAY = 20_000;
  private static final long LOAD = 1;
  private static final int[] SEGMENTS = {0, 1, 40_000, 900_000};
  private static final RoaringBitmap REVERTED = RoaringBitmap.bitmapOf(40_000);

  private interface Peer extends Function<Comparison.Range, DayDigest> {}

  @TempDir Path dir;

  @Test
  void theCopyThatLostDaysGivesWayWhileTheOtherHasThem() throws IOException {
    try (Store sound = reverted("sound");
        Store harmed = reverted("harmed")) {
      settle(harmed);
      assertThat(givesWay(sound, harmed)).isFalse();
      assertThat(givesWay(harmed, sound)).isFalse();

      apply(sound);
      apply(harmed, new Change.Redate(Days.NONE, REVERTED));
      // Its pairs have no day, then a later one, and then half of them are overdue.
      for (int today : new int[] {DAY + 5, DAY + 30, DAY + 35}) {
        assertThat(givesWay(harmed, harmed, sound)).isTrue();
        assertThat(givesWay(sound, harmed, harmed)).isFalse();
        apply(sound, new Change.Expire(today, 30, REVERTED));
        apply(harmed, new Change.Expire(today, 30, REVERTED));
      }
      assertThat(givesWay(harmed, sound)).isFalse();
    }
  }

  @Test
  void twoSoundCopiesOutvoteOneWhosePairsAreOverdue() throws IOException {
    try (Store sound = reverted("sound");
        Store harmed = reverted("harmed")) {
      apply(sound);
      apply(harmed, new Change.Redate(Days.NONE, REVERTED));
      for (int today : new int[] {DAY + 5, DAY + 31}) {
        apply(sound, new Change.Expire(today, 30, REVERTED));
        apply(harmed, new Change.Expire(today, 30, REVERTED));
      }
      assertThat(givesWay(harmed, sound, sound)).isTrue();
      assertThat(givesWay(sound, harmed, sound)).isFalse();
    }
  }

  @Test
  void aRevertOfAnotherSegmentIsNoEvidenceForAHarmedCopy() throws IOException {
    try (Store sound = reverted("sound");
        Store harmed = reverted("harmed")) {
      apply(sound);
      apply(harmed, new Change.Redate(Days.NONE, REVERTED));
      var other = RoaringBitmap.bitmapOf(REVERTED.first() + 1);
      for (Store store : List.of(sound, harmed)) {
        apply(store, new Change.Expire(DAY + 31, 30, REVERTED));
        var batch = new PairBatch();
        IntStream.range(0, 400).forEach(i -> batch.add(Household.of("h" + i), other.first()));
        for (long load : new long[] {Change.Pairs.LIVE, LOAD + 1}) {
          store.apply(List.of(batch.slices(new Sharding(1, 1), load, DAY + 31)[0]));
        }
        apply(store, new Change.Redate(Days.NONE, other), new Change.Commit(LOAD + 1, DAY, other));
      }
      mergeDaysOfTheFirst(sound, harmed);

      assertThat(givesWayInOneRange(sound, harmed, sound)).isFalse();
      assertThat(givesWayInOneRange(harmed, sound, sound)).isTrue();
    }
  }

  @Test
  void aRefutedCopyGivesWayToOneThatDroppedADayElsewhere() throws IOException {
    try (Store first = reverted("first");
        Store second = reverted("second")) {
      var other = RoaringBitmap.bitmapOf(REVERTED.first() + 1);
      var batch = new PairBatch();
      batch.add(Household.of("h0"), other.first());
      byte[] staged = batch.slices(new Sharding(1, 1), LOAD + 1, DAY)[0];
      for (Store store : List.of(first, second)) {
        store.apply(List.of(staged));
        apply(store, new Change.Redate(Days.NONE, other), new Change.Commit(LOAD + 1, DAY, other));
      }
      apply(first, new Change.Redate(Days.NONE, REVERTED));
      apply(second, new Change.Redate(Days.NONE, other));

      for (Store third : List.of(first, second)) {
        assertThat(givesWay(first, second, third)).isTrue();
        assertThat(givesWay(second, first, third)).isFalse();
      }
    }
  }

  @Test
  void copiesThatDifferOnlyInTheirMergesAgree() throws IOException {
    try (Store merged = reverted("merged");
        Store unmerged = reverted("unmerged")) {
      mergeDaysOfTheFirst(merged, unmerged);
      assertThat(givesWay(merged, unmerged)).isFalse();
      assertThat(givesWay(unmerged, merged)).isFalse();
    }
  }

  /// One purge settles the recent days, and a later one merges them.
  private static void mergeDaysOfTheFirst(Store first, Store second) throws IOException {
    for (String id : List.of("h2", "h6", "h10")) {
      byte[] erasure = ErasureSlices.of(List.of(Household.of(id)), new Sharding(1, 1))[0];
      first.apply(List.of(erasure));
      second.apply(List.of(erasure));
      settle(first);
    }
    assertThat(first.digest(first.applied(), 0, Integer.MAX_VALUE).exposed()).isEmpty();
    assertThat(second.digest(second.applied(), 0, Integer.MAX_VALUE).exposed()).isNotEmpty();
  }

  private static void settle(Store store) throws IOException {
    do {
      store.flush();
    } while (store.compact(store.applied()));
  }

  @Test
  void twoCopiesThatHideTheirDaysDoNotOutvoteOneThatReadsThem() throws IOException {
    try (Store sound = reverted("sound")) {
      var comparison = new Comparison(0, 50_000, List.of(hiding(sound), hiding(sound)));
      finish(comparison, sound);

      assertThat(comparison.differs()).isTrue();
      assertThat(comparison.sounder()).isEmpty();
    }
  }

  @Test
  void hiddenDaysDoNotLetACopyThatLostARenewalWin() throws IOException {
    try (Store whole = reverted("whole");
        Store harmed = reverted("harmed")) {
      renew(whole, "h0", DAY + 20);
      apply(harmed);
      var comparison = new Comparison(0, 50_000, List.of(hiding(whole), hiding(whole)));
      finish(comparison, harmed);

      assertThat(comparison.sounder()).isPresent();
    }
  }

  @Test
  void twoCopiesThatHideManyDaysAndLostAFewDoNotOutvoteASoundOne() throws IOException {
    try (Store sound = swept("sound", 10, false);
        Store harmed = swept("harmed", 10, true)) {
      assertKeptBy(sound, hiding(harmed), hiding(harmed));
      assertKeptBy(sound, hiding(harmed), asking(sound));
    }
  }

  @Test
  void aFewHiddenDaysDoNotLetACopyWithManyOverduePairsWin() throws IOException {
    try (Store whole = swept("whole", 1_000, false);
        Store harmed = swept("harmed", 1_000, true)) {
      assertThat(sounderThan(harmed, hiding(whole), hiding(whole))).isPresent();
    }
  }

  @Test
  void aFewHiddenDaysDoNotLetACopyThatLacksManyPairsWin() throws IOException {
    try (Store whole = swept("whole", 1_000, true);
        Store harmed = swept("harmed", 1_000, false)) {
      assertThat(sounderThan(harmed, hiding(whole), hiding(whole))).isPresent();
    }
  }

  @Test
  void hiddenDaysDoNotLetACopyThatLacksThePairsOfSeveralDaysWin() throws IOException {
    try (Store whole = reverted("whole");
        Store harmed = reverted("harmed")) {
      for (int day = 20; day < 22; day++) {
        renew(whole, "seen on " + day, DAY + day);
        apply(harmed);
      }
      assertThat(sounderThan(harmed, hiding(whole), hiding(whole))).isPresent();
    }
  }

  @Test
  void aCopyThatOnlyHidesDaysVotesWithTheOneThatReadsThem() throws IOException {
    try (Store sound = swept("sound", 1_000, false);
        Store harmed = swept("harmed", 1_000, true)) {
      assertKeptBy(sound, hiding(sound), asking(harmed));
      assertThat(sounderThan(harmed, hiding(sound), asking(sound))).hasValue(1);
    }
  }

  /// Each node cuts the ranges by its own sizes, and in one range the two harms cancel.
  @Test
  void copiesThatRefuteEachOtherChooseAlikeWhereverTheirRangesEnd() throws IOException {
    try (Store first = lostOneOfTwoReverts("first", 1, 900_000);
        Store second = lostOneOfTwoReverts("second", 900_000, 1)) {
      for (Store third : List.of(first, second)) {
        assertThat(givesWay(first, second, third))
            .isNotEqualTo(givesWayInOneRange(second, first, third));
      }
    }
  }

  private Store lostOneOfTwoReverts(String name, int lost, int kept) throws IOException {
    Store store = filled(name);
    revertOnePairIn(store, lost, kept);
    apply(store, new Change.Redate(DAY + 5, RoaringBitmap.bitmapOf(lost)));
    assertThat(store.digest(store.applied(), kept, kept).exposed()).isNotEmpty();
    return store;
  }

  private static void revertOnePairIn(Store store, int... segments) {
    var batch = new PairBatch();
    for (int segment : segments) {
      batch.add(Household.of("h" + Arrays.binarySearch(SEGMENTS, segment)), segment);
    }
    store.apply(List.of(batch.slices(new Sharding(1, 1), LOAD, DAY)[0]));
    var all = RoaringBitmap.bitmapOf(segments);
    apply(store, new Change.Redate(Days.NONE, all), new Change.Commit(LOAD, DAY, all));
  }

  @Test
  void pairsOfTheSameDayInAnotherSegmentDoNotMaskTheEvidence() throws IOException {
    try (Store sound = filled("sound");
        Store harmed = filled("harmed")) {
      revertOnePairIn(sound, REVERTED.first());
      revertOnePairIn(harmed, REVERTED.first());
      apply(sound, new Change.Redate(DAY - 1, RoaringBitmap.bitmapOf(1)));
      apply(harmed, new Change.Redate(DAY + 1, REVERTED));

      assertThat(givesWayInOneRange(sound, harmed, harmed)).isFalse();
      assertThat(givesWayInOneRange(harmed, harmed, sound)).isTrue();
    }
  }

  /// Beside the reverted segment it had one of so many pairs, which a sweep found due, or undated.
  private Store swept(String name, int pairs, boolean lostTheirDays) throws IOException {
    Store store = reverted(name);
    var other = RoaringBitmap.bitmapOf(REVERTED.first() + 1);
    var batch = new PairBatch();
    IntStream.range(0, pairs).forEach(i -> batch.add(Household.of("h" + i), other.first()));
    store.apply(List.of(batch.slices(new Sharding(1, 1), Change.Pairs.LIVE, DAY - 28)[0]));
    apply(store, new Change.Redate(lostTheirDays ? Days.NONE : DAY - 28, other));
    apply(store, new Change.Expire(DAY + 2, 30, other));
    return store;
  }

  private static void assertKeptBy(Store own, Peer one, Peer another) throws IOException {
    assertThat(sounderThan(own, one, another)).isEmpty();
    assertThat(sounderThan(own, another, one)).isEmpty();
  }

  private static OptionalInt sounderThan(Store own, Peer one, Peer another) throws IOException {
    var comparison = new Comparison(0, 50_000, List.of(one, another));
    finish(comparison, own);
    assertThat(comparison.differs()).isTrue();
    return comparison.sounder();
  }

  private static Peer asking(Store other) {
    return range -> Uncheck.get(() -> range.digestIn(other));
  }

  /// A copy in which a merge of 0.7.0 has hidden the days of the reverted segment.
  private static Peer hiding(Store sound) {
    return range -> {
      DayDigest own = Uncheck.get(() -> range.digestIn(sound));
      long hidden = own.exposed().values().stream().mapToLong(Long::longValue).sum();
      return new DayDigest(own.byDay(), own.exposed(), hidden, own.hash() + hidden);
    };
  }

  /// The sound copy looks just like one whose pairs a sweep has dated anew.
  @Test
  void aCopyWithTheRenewalsOfOneDayThatIsOutvotedNamesTheirSegment() throws IOException {
    try (Store sound = filled("sound");
        Store harmed = filled("harmed")) {
      renew(sound, "h0", DAY + 20);
      apply(harmed);
      assertThat(doubtedBy(sound, asking(harmed), asking(harmed))).containsExactly(SEGMENTS[0]);
    }
  }

  /// The sound copy looks just like one whose pairs expired early after a mend.
  @Test
  void aCopyThatTwoWithOverduePairsOutvoteNamesTheirSegment() throws IOException {
    try (Store sound = swept("sound", 10, false);
        Store harmed = swept("harmed", 10, true)) {
      assertThat(doubtedBy(sound, asking(harmed), asking(harmed)))
          .containsExactly(REVERTED.first() + 1);
    }
  }

  /// The harmed copy looks just like a sound one beside two with an overdue pair.
  @Test
  void aCopyThatLosesForItsHiddenDaysNamesOnlyTheSegmentThatDiffersOtherwise() throws IOException {
    try (Store whole = reverted("whole");
        Store harmed = reverted("harmed")) {
      renew(whole, "expired early", DAY + 20);
      apply(harmed);
      assertThat(sounderThan(harmed, hiding(whole), hiding(whole))).isEmpty();

      var everything = new Comparison.Range(0, 0, 0, Integer.MAX_VALUE);
      assertThat(settle(new Dispute(asking(harmed), List.of(everything)), whole, hiding(whole)))
          .containsExactly(SEGMENTS[0]);
    }
  }

  @Test
  void aCopyThatIsShownToBeHarmedNamesNoSegment() throws IOException {
    try (Store sound = reverted("sound");
        Store harmed = reverted("harmed")) {
      apply(sound);
      apply(harmed, new Change.Redate(DAY + 5, REVERTED));
      assertThat(doubtedBy(harmed, asking(harmed), asking(sound))).isEmpty();
    }
  }

  private static List<Integer> doubtedBy(Store own, Peer one, Peer another) throws IOException {
    var comparison = new Comparison(0, 50_000, List.of(one, another));
    finish(comparison, own);
    return settle(comparison.dispute(), own, asking(own));
  }

  private static List<Integer> settle(Dispute dispute, Store own, Peer reading) throws IOException {
    while (!dispute.isDone()) {
      dispute.step(own.applied(), reading::apply);
    }
    return dispute.segments();
  }

  /// With the harm on the other side, the copies give the same digests.
  @Test
  void aRenewedCopyAndOneThatWasDatedAnewGiveTheSameDigests() throws IOException {
    try (Store renewed = filled("renewed");
        Store datedAnew = filled("dated anew")) {
      IntStream.range(0, 100).forEach(i -> renew(renewed, "h" + 4 * i, DAY + 20));
      apply(datedAnew, new Change.Redate(Days.NONE, RoaringBitmap.bitmapOf(SEGMENTS[0])));

      for (int today : new int[] {DAY + 20, DAY + 30}) {
        apply(renewed, new Change.Expire(today, 30, RoaringBitmap.bitmapOf(SEGMENTS)));
        apply(datedAnew, new Change.Expire(today, 30, RoaringBitmap.bitmapOf(SEGMENTS)));
        assertThat(datedAnew.digest(datedAnew.applied(), 0, Integer.MAX_VALUE))
            .isEqualTo(renewed.digest(renewed.applied(), 0, Integer.MAX_VALUE));
      }
    }
  }

  @Test
  void twoCopiesThatLostTheRenewalsOfSeveralDaysDoNotOutvoteASoundOne() throws IOException {
    try (Store sound = filled("sound");
        Store harmed = filled("harmed")) {
      for (int day = 0; day < 2; day++) {
        renew(sound, "h" + 4 * day, DAY + 20 + day);
        apply(harmed);
      }
      assertThat(givesWay(sound, harmed, harmed)).isFalse();
      assertThat(givesWay(harmed, harmed, sound)).isTrue();
    }
  }

  private static void renew(Store store, String household, int day) {
    var renewal = new PairBatch();
    renewal.add(Household.of(household), SEGMENTS[0]);
    store.apply(List.of(renewal.slices(new Sharding(1, 1), Change.Pairs.LIVE, day)[0]));
  }

  /// A revert that both copies still show is no evidence against either.
  @Test
  void aSoundCopyDoesNotGiveWayToOneThatFellBackToOlderDays() throws IOException {
    try (Store sound = reverted("sound");
        Store harmed = reverted("harmed")) {
      renew(sound, "h0", DAY + 20);
      apply(harmed);
      // Its pair has the older day, and then it has expired.
      for (int today : new int[] {DAY + 29, DAY + 30}) {
        apply(sound, new Change.Expire(today, 30, RoaringBitmap.bitmapOf(SEGMENTS)));
        apply(harmed, new Change.Expire(today, 30, RoaringBitmap.bitmapOf(SEGMENTS)));
        assertThat(givesWay(sound, harmed)).isFalse();
        assertThat(givesWay(harmed, sound)).isTrue();
        assertThat(givesWay(sound, sound, harmed)).isFalse();
        assertThat(givesWay(harmed, sound, sound)).isTrue();
      }
    }
  }

  @Test
  void aDifferenceStandsUntilALaterComparisonFindsNone() throws IOException {
    try (Store sound = reverted("sound")) {
      var peer = new AtomicReference<>(hiding(sound));
      var first =
          new Comparison(0, 50_000, List.of(range -> requireNonNull(peer.get()).apply(range)));
      finish(first, sound);
      Comparison second = first.again();
      assertThat(second.differs()).isTrue();

      peer.set(asking(sound));
      finish(second, sound);
      assertThat(second.differs()).isFalse();
    }
  }

  @Test
  void aReaderCountsThePairsOfItsOwnSnapshot() throws IOException {
    try (Store store = filled("store")) {
      apply(store, new Change.Delete(REVERTED));
      try (SnapshotReader before = store.read(1);
          SnapshotReader after = store.read(2)) {
        assertThat(List.of(before.pairs(), after.pairs())).containsExactly(400L, 300L);
      }
    }
  }

  private static boolean givesWay(Store own, Store... others) throws IOException {
    Comparison comparison = comparisonWith(50_000, others);
    assertThat(finish(comparison, own)).isGreaterThan(3);
    return comparison.sounder().isPresent();
  }

  private static boolean givesWayInOneRange(Store own, Store... others) throws IOException {
    Comparison comparison = comparisonWith(Long.MAX_VALUE, others);
    finish(comparison, own);
    return comparison.sounder().isPresent();
  }

  private static Comparison comparisonWith(long stepPairs, Store... others) {
    return new Comparison(
        0, stepPairs, List.copyOf(Stream.of(others).map(ComparisonTest::asking).toList()));
  }

  /// Returns how many steps it took.
  private static int finish(Comparison comparison, Store own) throws IOException {
    int steps = 0;
    for (; !comparison.isDone(); steps++) {
      comparison.step(own);
    }
    return steps;
  }

  /// As a gateway of 0.7.0 reverted it. Half of the segment is a day younger.
  private Store reverted(String name) throws IOException {
    Store store = filled(name);
    for (int half = 0; half < 2; half++) {
      var batch = new PairBatch();
      for (int i = 2 + 4 * half; i < 400; i += 8) {
        batch.add(Household.of("h" + i), REVERTED.first());
      }
      store.apply(List.of(batch.slices(new Sharding(1, 1), LOAD, DAY + half)[0]));
    }
    apply(store, new Change.Redate(Days.NONE, REVERTED), new Change.Commit(LOAD, DAY, REVERTED));
    return store;
  }

  private Store filled(String name) throws IOException {
    var batch = new PairBatch();
    IntStream.range(0, 400).forEach(i -> batch.add(Household.of("h" + i), SEGMENTS[i % 4]));
    Store store = LsmStore.open(dir.resolve(name), "test/0");
    store.apply(List.of(batch.slices(new Sharding(1, 1), Change.Pairs.LIVE, DAY)[0]));
    return store;
  }

  private static void apply(Store store, Change... changes) {
    store.apply(List.of(SliceFormat.write(changes)));
  }
}
