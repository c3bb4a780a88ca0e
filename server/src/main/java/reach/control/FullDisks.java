package reach.control;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import reach.shard.ShardReport;

/// Stops adds while the shard nodes still have their reserve of disk. A replica that runs out
/// cannot apply what was acknowledged, so it answers no plan, and never reaches a change that frees
/// room.
final class FullDisks {
  private FullDisks() {}

  /// Why no pairs may be added.
  static Optional<String> obstacle(Observation observation) {
    return observation
        .servedGroups()
        .mapToObj(group -> stoppingAdds(group, observation))
        .filter(full -> !full.isEmpty())
        .findFirst()
        .map(
            full ->
                "the disk is nearly full on %s. Abandon open loads, shorten the pin period, or add disk or shard nodes.%s"
                    .formatted(String.join(", ", full), heldPins(observation)));
  }

  private static String heldPins(Observation observation) {
    return observation.layout().sets().regrouping() == null
        ? ""
        : " No later pin expires until the regrouping ends, or `reach regroup --cancel` ends it.";
  }

  /// As in [reach.manifest.Bulletin.Room].
  static Optional<Long> replicaBytes(Observation observation) {
    return observation
        .servedGroups()
        .boxed()
        .flatMap(group -> replicaBytes(group, observation).stream())
        .min(Long::compare);
  }

  /// That of the middle holder, or of the better one if only two report.
  private static Optional<Long> replicaBytes(int group, Observation observation) {
    List<Long> shares =
        observation.layout().placement(group).holders().stream()
            .flatMap(node -> observation.shard(node).flatMap(FullDisks::share).stream())
            .sorted()
            .toList();
    return shares.stream().skip(shares.size() / 2).findFirst();
  }

  private static Optional<Long> share(ShardReport node) {
    return Optional.ofNullable(node.flushableBytes())
        .map(bytes -> bytes / Math.max(1, node.replicas().size()));
  }

  /// A group's nearly full holders, if they are most. One full copy of three is a failure like any
  /// other, and stops no add.
  static List<String> stoppingAdds(int group, Observation observation) {
    return mostHolders(
        group,
        observation,
        node -> observation.shard(node).filter(it -> it.spareBytes() < 0).isPresent());
  }

  /// A group's holders that pass a test, if they are most.
  static List<String> mostHolders(int group, Observation observation, Predicate<String> test) {
    List<String> holders = observation.layout().placement(group).holders();
    List<String> passing = holders.stream().filter(test).toList();
    return 2 * passing.size() <= holders.size() ? List.of() : passing;
  }
}
