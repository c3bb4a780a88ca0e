package reach.load;

import static reach.load.row.RowChange.BAD_VERSION;
import static reach.load.row.RowChange.NO_VERSION;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reach.load.input.BadInput;
import reach.load.row.ChangeColumns;
import reach.load.row.Op;
import reach.load.row.RowChange;

/// Puts the rows of Delta's change feed in an order in which the last for a pair wins.
///
/// A commit's rows come in any order, and a pair that it both removes and adds stays. So its rows
/// are held for a while, and its removals go first, less those of pairs that it adds. An add that
/// has gone already is sent again after a removal that may be of the same pair.
///
/// Without versions, a commit is taken to be some preimages and the postimages after them, and only
/// what is left of them must pass the check of [UnorderedPairs].
///
/// Other feeds say `delete` too, and keep the order of their rows. So the versions must be in order
/// only once a row has a word that is Delta's alone.
///
/// One serves all the inputs that are read in turn.
final class DeltaCommits {
  private static final byte[] NO_SEGMENT = {};

  private static final int MOST_HELD = 200_000;
  private static final int MOST_REMEMBERED = 3_000_000;
  private static final int MOST_HEAP_BYTES = 16 << 20;

  private final int mostHeld;
  private final long mostHeapBytes;
  private final List<PairChange> removals = new ArrayList<>();
  private final List<PairChange> adds = new ArrayList<>();

  /// The adds of this commit that have been passed on.
  private CommitAdds passed;

  private final UnorderedPairs unordered;
  private boolean holdsUnversioned;

  /// How many of the last [#removals] are preimages that have come since the last pause.
  private int freshPreimages;

  /// How many rows of this commit are preimages.
  private long preimageRows;

  private long version = NO_VERSION;
  private Op last = Op.ADD;
  private boolean hadPostimageFirst;
  private boolean hadBadVersion;
  private boolean isOfDelta;

  DeltaCommits() {
    this(MOST_HELD, MOST_HEAP_BYTES);
  }

  DeltaCommits(int mostHeld, long mostHeapBytes) {
    this.mostHeld = mostHeld;
    this.mostHeapBytes = mostHeapBytes;
    passed = new CommitAdds(mostHeapBytes);
    unordered = new UnorderedPairs(MOST_REMEMBERED);
  }

  /// Takes one row's pairs, or refuses them all.
  void add(List<PairChange> pairs, RowChange row, Consumer<PairChange> out) {
    Op op = row.op();
    boolean isUpdate = op == Op.UPDATE_PREIMAGE || op == Op.UPDATE_POSTIMAGE;
    isOfDelta |= isUpdate || op == Op.INSERT;
    hadBadVersion |= row.version() == BAD_VERSION;
    if (isOfDelta && hadBadVersion) {
      throw new BadInput(
          "this row or one before it has a %s that is not a whole number"
              .formatted(ChangeColumns.VERSION));
    }
    if (pairs.isEmpty() && row.version() == NO_VERSION && (op == Op.REMOVE || op == Op.DELETE)) {
      throw new BadInput(
          "the row removes no segment, and may be a deletion that has only its key; give such a row the"
              + " segments that its household had, or leave it out if it had none");
    }
    if (row.version() == NO_VERSION ? startsWithoutVersion(op) : startsVersion(row.version())) {
      passOn(out);
      passed = passed.isEmpty() ? passed : new CommitAdds(mostHeapBytes);
      preimageRows = 0;
    }
    last = op;
    if (row.version() == NO_VERSION && (op == Op.INSERT || op == Op.DELETE)) {
      pairs.forEach(op == Op.INSERT ? unordered::add : unordered::remove);
    }
    unordered.refuseIfInDoubt();
    if (row.version() == NO_VERSION && !isUpdate) {
      pairs.forEach(out);
      return;
    }
    holdsUnversioned = row.version() == NO_VERSION;
    (op.adds() ? adds : removals).addAll(pairs);
    freshPreimages = op == Op.UPDATE_PREIMAGE ? freshPreimages + pairs.size() : 0;
    preimageRows += op == Op.UPDATE_PREIMAGE ? 1 : 0;
    // A preimage waits for the postimage that may come next.
    if (adds.size() + removals.size() >= (op.adds() ? mostHeld : 2 * mostHeld)) {
      send(out);
    }
  }

  private boolean startsVersion(long next) {
    if (isOfDelta && next < version) {
      throw new BadInput(
          "commit %d comes after commit %d; sort the rows by %s, and name the files in that order"
              .formatted(next, version, ChangeColumns.VERSION));
    }
    boolean starts = next > version;
    version = Math.max(version, next);
    return starts;
  }

  private boolean startsWithoutVersion(Op op) {
    if (op == Op.UPDATE_PREIMAGE && hadPostimageFirst) {
      throw new BadInput(
          "an update_postimage had no update_preimage before it, so updates may be out of order; keep the column "
              + ChangeColumns.VERSION);
    }
    boolean goesOn =
        (last == Op.UPDATE_PREIMAGE && op == Op.UPDATE_PREIMAGE)
            || ((last == Op.UPDATE_PREIMAGE || last == Op.UPDATE_POSTIMAGE)
                && op == Op.UPDATE_POSTIMAGE);
    hadPostimageFirst |= op == Op.UPDATE_POSTIMAGE && !goesOn;
    return !goesOn;
  }

  /// For a pause in the rows. A preimage waits for its postimage: with versions for one pause,
  /// since that may have come already.
  void pause(Consumer<PairChange> out) {
    if (holdsUnversioned && last == Op.UPDATE_PREIMAGE) {
      return;
    }
    List<PairChange> fresh = removals.subList(removals.size() - freshPreimages, removals.size());
    List<PairChange> waiting = List.copyOf(fresh);
    fresh.clear();
    send(out);
    removals.addAll(waiting);
  }

  /// For the end of an input, whose last update no later row has had checked.
  void end(Consumer<PairChange> out) {
    send(out);
    unordered.refuseIfInDoubt();
  }

  /// Passes on the rows that wait. Their commit may still go on, as in the next file.
  void send(Consumer<PairChange> out) {
    List<PairChange> sent = List.copyOf(adds);
    passOn(out);
    sent.forEach(passed::add);
  }

  private void passOn(Consumer<PairChange> out) {
    freshPreimages = 0;
    if (removals.isEmpty() && adds.isEmpty()) {
      return;
    }
    Map<String, Boolean> isRemovedToo = new HashMap<>();
    if (!removals.isEmpty()) {
      adds.forEach(add -> isRemovedToo.put(add.spelling(), false));
    }
    List<PairChange> changes = new ArrayList<>();
    for (PairChange removal : removals) {
      List<PairChange> earlier = passed.like(removal);
      if (isRemovedToo.replace(removal.spelling(), true) == null
          && earlier.stream().noneMatch(add -> add.spelling().equals(removal.spelling()))) {
        changes.add(removal);
        changes.addAll(earlier);
      }
    }
    changes.addAll(adds);
    Set<Long> moved = holdsUnversioned && preimageRows > 1 ? movedHouseholds() : Set.of();
    for (PairChange change : holdsUnversioned ? changes : List.<PairChange>of()) {
      if (change.removes()) {
        unordered.remove(change);
      } else if (isRemovedToo.getOrDefault(change.spelling(), false)) {
        if (moved.contains(PairKey.of(NO_SEGMENT, change.household()))) {
          // One commit may have added the pair, and the next removed it.
          unordered.remove(change);
        }
        unordered.keep(change);
      } else {
        unordered.add(change);
      }
    }
    removals.clear();
    adds.clear();
    if (!unordered.isInDoubt()) {
      changes.forEach(out);
    }
  }

  /// The keys of those with a preimage whose postimage, which has the same place in its list, is
  /// another pair.
  private Set<Long> movedHouseholds() {
    return IntStream.range(0, removals.size())
        .filter(
            at -> at >= adds.size() || !adds.get(at).spelling().equals(removals.get(at).spelling()))
        .mapToObj(at -> PairKey.of(NO_SEGMENT, removals.get(at).household()))
        .collect(Collectors.toSet());
  }
}
