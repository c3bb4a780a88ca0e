package reach.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static reach.load.row.RowChange.BAD_VERSION;
import static reach.load.row.RowChange.NO_VERSION;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import reach.load.input.BadInput;
import reach.load.row.ChangeColumns;
import reach.load.row.Op;
import reach.load.row.RowChange;

/// Puts the rows of Delta's change feed in an order in which the last for a pair wins.
///
/// A commit's rows come in any order, and a pair that it both removes and adds stays. So its rows
/// are held, and its removals go first, less those of pairs that it adds. Without versions, a
/// commit is taken to be some preimages and the postimages after them, and only what is left of
/// them must pass the check of [UnorderedPairs].
///
/// Other feeds say `delete` too, and keep the order of their rows. So the versions must be in order
/// only once a row has a word that is Delta's alone.
///
/// One serves all the inputs that are read in turn.
final class DeltaCommits {
  private static final int MOST_HELD = 200_000;
  private static final int MOST_REMEMBERED = 3_000_000;

  private final int mostHeld;
  private final int mostRemembered;
  private final List<PairChange> removals = new ArrayList<>();
  private final List<PairChange> adds = new ArrayList<>();

  /// How many of [#adds] have been sent. They are kept to outweigh later removals.
  private int sentAdds;

  /// The adds of this commit that have been passed on, and so can no longer follow a removal.
  private LongSet passed = new LongOpenHashSet();

  private final UnorderedPairs unordered;
  private boolean holdsUnversioned;
  private long version = NO_VERSION;
  private Op last = Op.ADD;
  private boolean hadPostimageFirst;
  private boolean hadBadVersion;
  private boolean isOfDelta;

  DeltaCommits() {
    this(MOST_HELD, MOST_REMEMBERED);
  }

  DeltaCommits(int mostHeld, int mostRemembered) {
    this.mostHeld = mostHeld;
    this.mostRemembered = mostRemembered;
    unordered = new UnorderedPairs(mostRemembered);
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
    if (row.version() == NO_VERSION ? startsWithoutVersion(op) : startsVersion(row.version())) {
      release(out);
      passed = passed.isEmpty() ? passed : new LongOpenHashSet();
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
    if (op.adds()) {
      adds.addAll(pairs);
    } else {
      pairs.forEach(this::refuseIfAdded);
      removals.addAll(pairs);
    }
    // A preimage waits for the postimage that may come next.
    if (adds.size() + removals.size() >= (op.adds() ? mostHeld : 2 * mostHeld)) {
      release(out);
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

  private void refuseIfAdded(PairChange removal) {
    if (passed.size() >= mostRemembered || passed.contains(removal.hash())) {
      throw new BadInput(
          "commit %d may remove a pair that it added far above; sort each commit's deletes and preimages before its other rows"
              .formatted(version));
    }
  }

  /// For a pause in the rows. It passes them on, unless a preimage waits for its postimage.
  void releaseIfSafe(Consumer<PairChange> out) {
    if (last != Op.UPDATE_PREIMAGE) {
      send(out);
    }
  }

  /// For the end of an input, whose last update no later row has had checked.
  void end(Consumer<PairChange> out) {
    send(out);
    unordered.refuseIfInDoubt();
  }

  /// Sends the rows that are held, and keeps only hashes of the adds.
  private void release(Consumer<PairChange> out) {
    send(out);
    for (PairChange add : adds) {
      if (version != NO_VERSION && passed.size() < mostRemembered) {
        passed.add(add.hash());
      }
    }
    adds.clear();
    sentAdds = 0;
  }

  /// Passes on the rows that wait. Their commit may still go on, as in the next file.
  void send(Consumer<PairChange> out) {
    List<PairChange> unsent = adds.subList(sentAdds, adds.size());
    Set<String> kept = new HashSet<>();
    if (!removals.isEmpty()) {
      Set<String> added = new HashSet<>();
      adds.forEach(add -> added.add(keyOf(add)));
      removals.stream().map(DeltaCommits::keyOf).filter(added::contains).forEach(kept::add);
      removals.removeIf(removal -> kept.contains(keyOf(removal)));
    }
    if (holdsUnversioned) {
      removals.forEach(unordered::remove);
      for (PairChange add : unsent) {
        if (kept.contains(keyOf(add))) {
          unordered.keep(add);
        } else {
          unordered.add(add);
        }
      }
    }
    if (!unordered.isInDoubt()) {
      removals.forEach(out);
      unsent.forEach(out);
    }
    removals.clear();
    sentAdds = adds.size();
  }

  private static String keyOf(PairChange pair) {
    return new String(pair.segment(), ISO_8859_1) + ',' + new String(pair.household(), ISO_8859_1);
  }
}
