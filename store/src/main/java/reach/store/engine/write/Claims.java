package reach.store.engine.write;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import reach.store.engine.state.Limits;
import reach.store.run.Run;
import reach.store.tree.MergePolicy;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// The merges that are under way. They are added under the [Committer]'s lock.
public final class Claims {
  /// @param whole whether the inputs begin with their partition's oldest run
  /// @param cuts where the partition will be split. Flushes cut their runs there meanwhile.
  @SuppressWarnings("ArrayRecordComponent") // Equal only to itself.
  record Claim(TreeName tree, Partition inputs, boolean whole, long[] cuts) {}

  private final Set<Claim> claims = ConcurrentHashMap.newKeySet();

  void add(Claim claim) {
    claims.add(claim);
  }

  void remove(Claim claim) {
    claims.remove(claim);
  }

  MergePolicy.Shape shapeOf(Partition partition) {
    List<Run> runs = partition.runs();
    int firstFree = 0;
    for (Claim claim : claims) {
      int last = runs.indexOf(claim.inputs.runs().getLast());
      if (last >= 0) {
        // A merge of newer runs could cross a cut.
        firstFree = Math.max(firstFree, claim.cuts.length > 0 ? runs.size() : last + 1);
      }
    }
    return new MergePolicy.Shape(partition.sizes(), firstFree);
  }

  boolean isIdle(Partition partition) {
    return shapeOf(partition).firstFree() == 0;
  }

  /// Where a flush must end one run and begin the next, ascending.
  long[] cutsOf(TreeName name, Tree tree) {
    return LongStream.concat(
            tree.partitions().stream().skip(1).mapToLong(Partition::first),
            claims.stream()
                .filter(claim -> claim.tree.equals(name))
                .flatMapToLong(claim -> Arrays.stream(claim.cuts)))
        .sorted()
        .toArray();
  }

  /// These trees with their small idle partitions joined.
  SortedMap<TreeName, Tree> joined(SortedMap<TreeName, Tree> trees, Limits limits) {
    SortedMap<TreeName, Tree> joined = new TreeMap<>(trees);
    joined.replaceAll((name, tree) -> tree.joined(limits.policyFor(name, tree), this::isIdle));
    return joined;
  }
}
