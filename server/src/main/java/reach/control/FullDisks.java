package reach.control;

import java.util.List;
import java.util.Optional;

/// Stops adds while the shard nodes still have their reserve of disk. A replica that runs out
/// cannot apply what was acknowledged, so it answers no plan, and never reaches a change that frees
/// room.
final class FullDisks {
  private FullDisks() {}

  /// Why no pairs may be added. One full copy of three is a failure like any other, and stops none.
  static Optional<String> obstacle(Observation observation) {
    return observation
        .groups()
        .mapToObj(group -> obstacle(observation.layout().placement(group).holders(), observation))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<String> obstacle(List<String> holders, Observation observation) {
    List<String> full =
        holders.stream()
            .filter(node -> observation.shard(node).filter(it -> it.spareBytes() < 0).isPresent())
            .toList();
    return 2 * full.size() <= holders.size()
        ? Optional.empty()
        : Optional.of(
            "the disk is nearly full on %s. Abandon open loads, shorten the pin period, or add disk or shard nodes."
                .formatted(String.join(", ", full)));
  }
}
