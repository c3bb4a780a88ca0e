package reach.sketch;

import static reach.base.Checks.require;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// The shards, divided wherever a group of any of some shardings begins. So each of their groups is
/// a run of whole pieces. With one sharding, the pieces are its groups.
public final class Pieces implements Slicing {
  private final int shards;
  private final List<Sharding> shardings;

  /// Of each piece, and then the number of shards.
  private final int[] firstShards;

  /// @param groups how many each sharding has
  public Pieces(int shards, List<Integer> groups) {
    require(!groups.isEmpty(), "pieces are those of some sharding");
    this.shards = shards;
    shardings =
        groups.stream().sorted().distinct().map(each -> new Sharding(shards, each)).toList();
    firstShards =
        shardings.stream()
            .flatMapToInt(each -> IntStream.rangeClosed(0, each.groups()).map(each::firstShard))
            .sorted()
            .distinct()
            .toArray();
  }

  public int shards() {
    return shards;
  }

  /// How many each sharding has, from the fewest.
  public List<Integer> groups() {
    return shardings.stream().map(Sharding::groups).toList();
  }

  @Override
  public int slices() {
    return firstShards.length - 1;
  }

  @Override
  public int sliceOf(int placement) {
    Sharding first = shardings.getFirst();
    if (shardings.size() == 1) {
      return first.groupOf(placement);
    }
    int found = Arrays.binarySearch(firstShards, first.shardOf(placement));
    return found >= 0 ? found : -found - 2;
  }

  /// Where a group begins, or for the group after the last, the number of pieces.
  ///
  /// @param groups one of [#groups]
  public int firstPiece(int groups, int group) {
    return Arrays.binarySearch(firstShards, new Sharding(shards, groups).firstShard(group));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Pieces pieces && shardings.equals(pieces.shardings);
  }

  @Override
  public int hashCode() {
    return shardings.hashCode();
  }
}
