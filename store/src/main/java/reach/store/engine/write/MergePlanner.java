package reach.store.engine.write;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.file.Reservation;
import reach.store.record.Longs;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.tree.MergePolicy;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Chooses a store's next merge: what the [MergePolicy] wants of any tree, or else a purge.
public record MergePlanner(
    Folder folder, Claims claims, PurgeBudget budget, ExpiredErasures erasures) {
  /// A merge's output is about the size of its inputs at most. This much is reserved for each byte.
  static final double ROOM_FACTOR = 1.25;

  /// With fewer pages than this for each piece, a split is placed by counting records.
  private static final int FEWEST_PAGES = 8;

  Optional<Claims.Claim> next(Index index) {
    long roomBytes = (long) (Reservation.available(folder.disk(), folder.path()) / ROOM_FACTOR);
    boolean nearlyFull = Headroom.isNearlyFull(folder, index);
    Claims.Claim smallest = null;
    for (Map.Entry<TreeName, Tree> tree : index.trees().entrySet()) {
      TreeName name = tree.getKey();
      Claims.Claim claim =
          (name.isRecentDays()
                  ? dueToSettle(name, index)
                  : due(name, tree.getValue(), roomBytes, nearlyFull))
              .filter(due -> due.inputs().bytes() <= roomBytes)
              .orElse(null);
      if (claim != null
          && (smallest == null || claim.inputs().bytes() < smallest.inputs().bytes())) {
        smallest = claim;
      }
    }
    return smallest == null ? purge(index, roomBytes) : Optional.of(smallest);
  }

  /// Each part of a snapshot keeps its own run of days while it has a log, which that run can mend.
  private Optional<Claims.Claim> dueToSettle(TreeName name, Index index) {
    Partition parts = index.tree(name).partitions().getFirst();
    int excess = parts.runs().size() - DaySettler.MOST_RUNS;
    return excess > 0 && name.number() <= DaySettler.dueThrough(index) && claims.isIdle(parts)
        ? Optional.of(new Claims.Claim(name, parts.from(excess), false, new long[0]))
        : Optional.empty();
  }

  private Optional<Claims.Claim> due(TreeName name, Tree tree, long roomBytes, boolean nearlyFull) {
    long stored = tree.runs().mapToLong(Run::records).sum();
    long bytes = tree.partitions().stream().mapToLong(Partition::bytes).sum();
    long room = (long) ((double) roomBytes * (double) stored / (double) Math.max(1, bytes));
    List<MergePolicy.Shape> shapes = tree.partitions().stream().map(claims::shapeOf).toList();
    MergePolicy policy = folder.limits().policyFor(name, tree);
    long live = liveIn(name, tree, stored);
    return (nearlyFull ? policy.next(shapes, live, room, 0) : policy.next(shapes, live, room))
        .map(
            choice -> {
              Partition inputs = tree.partitions().get(choice.partition()).from(choice.first());
              long[] cuts = cutsOf(name, inputs, choice.pieces());
              return new Claims.Claim(name, inputs, choice.first() == 0, cuts);
            });
  }

  /// How many records would be left once all were merged.
  private static long liveIn(TreeName name, Tree tree, long stored) {
    return switch (name.kind()) {
      case LISTS, ROWS -> tree.pairs();
      case STAGED, RECENT_DAYS -> stored;
      // Only a merge tells a renewal from a new pair, so half of the later records count as each.
      case DAYS -> {
        long later =
            tree.partitions().stream().mapToLong(each -> MergePolicy.sum(each.sizes(), 1)).sum();
        yield stored - later / 2 - tree.runs().mapToLong(run -> run.summary().removals()).sum();
      }
    };
  }

  /// Where to split some runs into about equal pieces.
  private static long[] cutsOf(TreeName name, Partition inputs, int pieces) {
    if (pieces == 1) {
      return new long[0];
    }
    long[] firsts = inputs.runs().stream().flatMapToLong(Run::pageFirsts).sorted().toArray();
    long[] sample = firsts.length >= FEWEST_PAGES * pieces ? firsts : all(name, inputs);
    return IntStream.range(1, sample.length == 0 ? 1 : pieces)
        .mapToLong(piece -> sample[(int) ((long) piece * sample.length / pieces)])
        // A segment's days stay in the partition of its header, which may void them.
        .map(record -> record & (name.holdsDays() ? Records.MAJOR : ~Records.REMOVAL))
        .filter(cut -> cut > inputs.first())
        .distinct()
        .toArray();
  }

  private static long[] all(TreeName name, Partition inputs) {
    Longs records = new Longs();
    try (var mappings = new StagedMappings()) {
      RecordSource source = mappings.readable(name, inputs).merged(name.merge());
      for (; source.has(1); source.at = source.end) {
        records.addAll(source.records, source.at, source.end);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(records.values, records.size);
  }

  /// Rewrites the partition that has waited longest, of those that hold back an erasure which the
  /// logs no longer have.
  private Optional<Claims.Claim> purge(Index index, long roomBytes) {
    if (index.cleanThrough() >= index.totals().lastErasure()) {
      return Optional.empty();
    }
    Claims.Claim oldest = null;
    long before = purgeable(index);
    for (Map.Entry<TreeName, Tree> tree : index.trees().entrySet()) {
      for (Partition partition : tree.getValue().partitions()) {
        if (partition.cleanThrough() < before
            && (!tree.getKey().holdsDays()
                || partition.cleanThrough() < erasures.known().snapshot())
            && partition.bytes() <= roomBytes
            && claims.isIdle(partition)) {
          before = partition.cleanThrough();
          oldest = new Claims.Claim(tree.getKey(), partition, true, new long[0]);
        }
      }
    }
    return Optional.ofNullable(oldest)
        .filter(claim -> budget.spend(MergePolicy.sum(claim.inputs().sizes(), 0), storedIn(index)));
  }

  /// Whether only the logs keep an erasure from being purged any further.
  public static boolean logsHoldBackPurge(Index index) {
    return index.cleanThrough() < index.totals().lastErasure()
        && index.cleanThrough() >= purgeable(index);
  }

  /// Merges alone can make the store clean through this snapshot.
  private static long purgeable(Index index) {
    return Math.min(index.totals().lastErasure(), index.beforeLogs());
  }

  public static long storedIn(Index index) {
    return index.trees().values().stream().flatMap(Tree::runs).mapToLong(Run::records).sum();
  }
}
