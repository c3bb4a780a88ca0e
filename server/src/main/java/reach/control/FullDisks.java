package reach.control;

import java.util.List;
import java.util.Optional;

/// Stops adds while the shard nodes still have their reserve of disk. A replica that runs out
/// cannot apply what was acknowledged, so it answers no plan, and never reaches a change that frees
/// room.
final class FullDisks {
  private FullDisks() {}

  /// Why no pairs may be added.
  static Optional<String> obstacle(Observation observation) {
    return observation
        .groups()
        .mapToObj(group -> stoppingAdds(group, observation))
        .filter(full -> !full.isEmpty())
        .findFirst()
        .map(
            full ->
                "the disk is nearly full on %s. Abandon open loads, shorten the pin period, or add disk or shard nodes."
                    .formatted(String.join(", ", full)));
  }

  /// A group's nearly full holders, if they are most. One full copy of three is a failure like any
  /// other, and stops no add.
  static List<String> stoppingAdds(int group, Observation observation) {
    List<String> holders = observation.layout().placement(group).holders();
    List<String> full =
        holders.stream()
            .filter(node -> observation.shard(node).filter(it -> it.spareBytes() < 0).isPresent())
            .toList();
    return 2 * full.size() <= holders.size() ? List.of() : full;
  }
}
