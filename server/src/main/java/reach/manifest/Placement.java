package reach.manifest;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Where one shard group lives.
///
/// @param holders the nodes that answer for it
/// @param incoming a node that is building a copy, to become a holder once it has caught up
/// @param outgoing the holder that `incoming` will replace, if any
public record Placement(
    List<String> holders, @Nullable String incoming, @Nullable String outgoing) {

  public static final Placement NOWHERE = settled(List.of());

  public Placement {
    holders = List.copyOf(holders);
  }

  public static Placement settled(List<String> holders) {
    return new Placement(holders, null, null);
  }

  /// Every node that should have a copy now.
  public List<String> keepers() {
    return Stream.concat(holders.stream(), Stream.ofNullable(incoming)).toList();
  }

  /// The holders once the move has ended.
  public List<String> future() {
    return keepers().stream().filter(node -> !node.equals(outgoing)).toList();
  }
}
