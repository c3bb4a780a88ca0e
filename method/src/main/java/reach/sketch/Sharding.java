package reach.sketch;

import static reach.base.Checks.require;

/// How households divide into shards, and shards into groups. A cluster's shards never change.
///
/// A group is a range of consecutive shards that is stored, replicated, moved and asked as one, so
/// a query costs one call for each group and not one for each shard.
public record Sharding(int shards, int groups) implements Slicing {
  public static final int MAX_SHARDS = 65_536;

  /// A cluster that is regrouped numbers each new set of groups from the next multiple of this.
  public static final int NUMBERS_PER_SET = 100_000;

  public Sharding {
    require(shards >= 1 && shards <= MAX_SHARDS, "shards must be 1 to 65,536, got " + shards);
    require(groups >= 1 && groups <= shards, "groups must be 1 to " + shards + ", got " + groups);
  }

  /// A group's place in its set, which is what the other methods here take and give.
  public static int indexOf(int groupNumber) {
    return groupNumber % NUMBERS_PER_SET;
  }

  /// The group of a household with this non-negative placement hash.
  public int groupOf(int placement) {
    return (int) ((long) shardOf(placement) * groups / shards);
  }

  int shardOf(int placement) {
    return (int) (((long) placement * shards) >>> 31);
  }

  @Override
  public int slices() {
    return groups;
  }

  @Override
  public int sliceOf(int placement) {
    return groupOf(placement);
  }

  /// Whether a group has a shard in common with one of another division of the same shards.
  public boolean overlaps(int group, Sharding other, int otherGroup) {
    return firstShard(group) < other.firstShard(otherGroup + 1)
        && other.firstShard(otherGroup) < firstShard(group + 1);
  }

  /// Names a group's shards for a message, such as `shards 100-199`.
  public String describe(int group) {
    return describe(group, group + 1);
  }

  /// Names the shards of the groups from `firstGroup` up to but not including `endGroup`.
  public String describe(int firstGroup, int endGroup) {
    long first = firstShard(firstGroup);
    long last = firstShard(endGroup) - 1L;
    return first == last ? "shard " + first : "shards " + first + "-" + last;
  }

  int firstShard(int group) {
    return (int) Math.ceilDiv((long) group * shards, groups);
  }
}
