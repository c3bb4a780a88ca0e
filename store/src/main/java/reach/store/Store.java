package reach.store;

import static reach.base.Checks.invariant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import reach.base.Deadline;
import reach.question.Question;
import reach.question.Step;
import reach.question.Tally;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.details.DetailReader;

/// All the pairs of one replica of a shard group. Safe to share between threads, provided that only
/// one at a time calls [#apply].
///
/// A method that meets damage refuses as `DAMAGED`; the replica must then be replaced by a copy.
public interface Store extends AutoCloseable {
  /// The newest snapshot that can be read; 0 for a new store.
  long applied();

  /// The newest snapshot that survives a power loss. Reopening the store continues from here.
  long flushed();

  /// Adds the snapshots after [#applied], one slice from [PairBatch#slices] for each, in order. An
  /// empty array stands for a snapshot that adds nothing here. Many at once cost much less than one
  /// at a time; pass up to about 16 MB.
  ///
  /// More changes than memory should hold, in one snapshot or in many, are flushed as they are
  /// applied. If that fails with an [java.io.UncheckedIOException], go on from [#applied].
  void apply(List<byte[]> slices);

  /// The same, for slices that the catalog committed in one era, and numbered from `first` on. Any
  /// numbers that this passes over read as the snapshot before them.
  default void apply(long first, long era, List<byte[]> slices) {
    invariant(first == applied() + 1 && era == 0, "this kind of store knows no skips or eras");
    apply(slices);
  }

  /// The newest snapshot of which it holds anything: [#applied], or the next if that has been
  /// begun.
  default long newestBegun() {
    return applied();
  }

  /// The era that [#newestBegun] was applied with, or 0. It is stored with that snapshot, so any
  /// copy of the files that opens has the right one.
  default long era() {
    return 0;
  }

  /// Whether so much awaits [#flush] or [#compact] that the caller should hold back [#apply].
  boolean congested();

  /// Whether enough is held in memory to be worth a [#flush].
  boolean wantsFlush();

  /// Has an action run whenever a flush is wanted in the middle of a call to apply. It must not
  /// block.
  default void onFlushWanted(Runnable action) {}

  /// Makes everything applied so far durable.
  void flush() throws IOException;

  /// Does one merge, if one is due, and says whether it did. It may take a minute, so two or three
  /// threads should call it, and small merges then pass large ones.
  ///
  /// @param horizon snapshots older than this need no longer be readable
  boolean compact(long horizon) throws IOException;

  /// The loads of which it has applied a part, and not flushed the end.
  default Set<Long> openLoads() {
    return Set.of();
  }

  /// Says that a later snapshot abandons a load. [#compact] then deletes its pairs, and no more are
  /// kept.
  default void forgoLoad(long load) {}

  /// Begins to read every stored byte back and check it.
  Scrub scrub();

  /// Does a whole scrub at once.
  default void verify() throws IOException {
    scrub().finish();
  }

  /// Pins the flushed files. Copied under their own names into an empty folder, they open as a
  /// store at [Checkpoint#snapshot].
  Checkpoint checkpoint() throws IOException;

  /// The snapshot that [#answer] needs applied to answer this request.
  long snapshotOf(byte[] request);

  /// Answers a solver's request. It computes on the calling thread, for up to seconds.
  byte[] answer(byte[] request);

  /// The same, but it may give up once a deadline has passed, and then refuses as `UNAVAILABLE`.
  default byte[] answer(byte[] request, Deadline deadline) {
    return answer(request);
  }

  /// Opens a snapshot from the horizon up to [#applied]. Refuses an older one as `SNAPSHOT_EXPIRED`
  /// once it is gone, and a newer one as `UNAVAILABLE`.
  SnapshotReader read(long snapshot);

  /// Opens the details of a snapshot that [#read] accepts. It may still refuse as
  /// `SNAPSHOT_EXPIRED`, if that is before the horizon.
  default DetailReader details(long snapshot) throws IOException {
    throw new UnsupportedOperationException("this kind of store keeps no details");
  }

  /// Answers a [Question.PastPairs] that is asked at a snapshot.
  default byte[] pastPairs(Question.PastPairs asked, long snapshot) {
    throw new UnsupportedOperationException("this kind of store gives no past pairs");
  }

  /// Answers a [Question.Staged].
  ///
  /// @param checkpoint runs between short stretches of work, and may throw to end it
  default Tally staged(Question.Staged asked, Runnable checkpoint) {
    throw new UnsupportedOperationException("this kind of store counts no loads");
  }

  /// Answers a [Question.Due] that is asked at a snapshot, with a checkpoint as for [#staged].
  default Tally due(Question.Due asked, long snapshot, Runnable checkpoint) {
    throw new UnsupportedOperationException("this kind of store keeps no days");
  }

  /// Answers a [Question.Turnover]. The snapshot before must still be readable.
  default Tally turnover(long snapshot) {
    throw new UnsupportedOperationException("this kind of store counts no changes");
  }

  /// The net changes of the snapshots that follow `after`, one step for each, in order. There are
  /// none only if nothing later is applied. Refuses as `SNAPSHOT_EXPIRED` if they are gone.
  ///
  /// @param maxBytes the list ends with the step that takes its [bytes][Step#bytes] past this, if
  ///   not before
  List<Step> steps(long after, int maxBytes);

  /// Whether it has any record of a day, even of a pair that has gone.
  default boolean hasDays() {
    return false;
  }

  /// Sums up the segments from `first` through `last`, at a snapshot that [#read] accepts.
  default DayDigest digest(long snapshot, int first, int last) throws IOException {
    throw new UnsupportedOperationException("this kind of store keeps no days");
  }

  /// Ends a range for [#digest] that has about so many pairs. The last range ends at the highest
  /// number.
  default int lastSegmentWithin(int first, long pairs) {
    return Integer.MAX_VALUE;
  }

  /// The households that were erased at or before a snapshot that can be read.
  default Households erased(long snapshot) throws IOException {
    return erased(snapshot, _ -> true);
  }

  /// Those of them that are wanted. It takes no memory for the others.
  Households erased(long snapshot, Predicate<Household> wanted) throws IOException;

  /// A page of a snapshot that [#read] accepts, for a group of another sharding.
  default Export.Page export(Export asked) throws IOException {
    throw new UnsupportedOperationException("this kind of store exports nothing");
  }

  /// Makes all that has been applied the state of a later snapshot, before which none can be read.
  /// So a store is filled with [exports][#export] under numbers that mean nothing.
  default void beginAt(long snapshot, long era) {
    throw new UnsupportedOperationException("this kind of store imports nothing");
  }

  /// Of a snapshot's sizes, population, erasures and details. Those of all groups have the same
  /// sum, whatever the sharding.
  default long checksum(long snapshot) throws IOException {
    throw new UnsupportedOperationException("this kind of store has no checksum");
  }

  /// No file holds a pair of a household that was erased at or before this snapshot.
  long cleanThrough();

  /// How many households it keeps in the heap, which is all that it has seen and not forgotten. It
  /// may be asked once the store is closed.
  default long households() {
    return 0;
  }

  /// The heap that its tables take beside the households, most of it for the segments' sizes. It
  /// may be asked once the store is closed.
  default long otherTableBytes() {
    return 0;
  }

  /// How many it has made room for. The room of those that it forgets is used again, and never
  /// given back.
  default long householdNumbers() {
    return households();
  }

  /// Keeps [#compact] from forgetting a household that had a pair after this snapshot.
  default void forgetOnlyThrough(long snapshot) {}

  /// The bytes that the store's files take.
  long diskBytes();

  /// About how many more they will take once all that it has applied is in runs.
  default long unwrittenBytes() {
    return 0;
  }

  @Override
  void close();

  /// Files that stay in place until this is closed.
  interface Checkpoint extends AutoCloseable {
    long snapshot();

    /// The last is the index, which names the others.
    List<Path> files();

    @Override
    void close();
  }
}
