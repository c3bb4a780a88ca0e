package reach.question;

/// What a replica holds at a snapshot, or all groups together.
///
/// @param population the households that have a pair
public record GroupTotals(long pairs, long population) {
  public static final String METHOD = "shard.totals";

  public record Request(int group, long snapshot) {}

  public GroupTotals plus(GroupTotals other) {
    return new GroupTotals(pairs + other.pairs, population + other.population);
  }
}
