package reach.shard;

import java.util.List;
import java.util.Optional;

/// What a shard node tells the controller.
///
/// @param replicas those that are open and not known to be damaged
/// @param folders the groups of which it has any files
/// @param diskFailing whether writes have lately failed
public record ShardReport(
    List<Claim> replicas, List<Integer> folders, boolean diskFailing, long bytes) {

  public Optional<Claim> claim(int group) {
    return replicas.stream().filter(claim -> claim.group() == group).findAny();
  }

  /// One replica's position.
  ///
  /// @param verified whether this process has read all of it back
  public record Claim(int group, long applied, long flushed, boolean verified) {}
}
