package reach.shard;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.manifest.Slot;

/// What a shard node tells the controller.
///
/// @param replicas those that are open or being converted, and not known to be damaged
/// @param folders the groups of which it has any files
/// @param withoutRoom the groups that it cannot copy or convert, because the result would not fit,
///   or because all its tries have failed for `dead_seconds`. Its spare bytes tell which.
/// @param diskFailing whether writes have lately failed
/// @param spareBytes how much more its disk can take
/// @param converting how far it has come in converting replicas from 0.3.0, while it does, or else
///   that it is [comparing][CopyChecker#isInDoubt] those of 0.7.0
/// @param starting whether it has yet to open some of the replicas on its disk
/// @param households those in its heap
/// @param strays the replicas that it keeps, and does not use
/// @param unusable the groups whose folders it has found damaged, or older than the log
/// @param flushableBytes how much more its replicas can write before they stop; absent while it
///   starts
public record ShardReport(
    List<Claim> replicas,
    List<Integer> folders,
    List<Integer> withoutRoom,
    boolean diskFailing,
    long spareBytes,
    @Nullable String converting,
    boolean starting,
    HeldHouseholds households,
    List<Stray> strays,
    List<Integer> unusable,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long flushableBytes) {

  /// Of a node with no strays and no unusable folders.
  public ShardReport(
      List<Claim> replicas,
      List<Integer> folders,
      List<Integer> withoutRoom,
      boolean diskFailing,
      long spareBytes,
      @Nullable String converting,
      boolean starting,
      HeldHouseholds households) {
    this(
        replicas,
        folders,
        withoutRoom,
        diskFailing,
        spareBytes,
        converting,
        starting,
        households,
        List.of(),
        List.of(),
        null);
  }

  public Optional<Claim> claim(int group) {
    return replicas.stream().filter(claim -> claim.group() == group).findAny();
  }

  /// Whether it has a folder of the group, and knows of nothing that is wrong with it.
  public boolean mayHaveCopy(int group) {
    return folders.contains(group)
        && !unusable.contains(group)
        && strays.stream().noneMatch(stray -> stray.group() == group);
  }

  /// What its replicas take on disk.
  public long bytes() {
    return replicas.stream().mapToLong(Claim::bytes).sum();
  }

  /// A replica whose newest snapshot is not in the catalog's log.
  public record Stray(int group, Slot newest, String folder) {}

  /// One replica's position and size.
  ///
  /// @param verified whether this process has read all of it back
  public record Claim(int group, long applied, long flushed, boolean verified, long bytes) {}
}
