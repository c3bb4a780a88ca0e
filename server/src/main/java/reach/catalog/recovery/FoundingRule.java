package reach.catalog.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Decides whether a blank catalog may found a history. Reads no clock, disk or network.
///
/// Voters that have lost everything get the same answers as new ones while the nodes that remember
/// are away. So only an operator's order founds one, and the answers can only refuse that order.
public final class FoundingRule {
  /// One member in this many may be silent, so that a dead machine cannot stop a large cluster from
  /// forming.
  private static final int MEMBERS_PER_SILENT = 10;

  private FoundingRule() {}

  public sealed interface Verdict {}

  /// The cluster has had a history, which this node remembers.
  public record Remembered(String node) implements Verdict {}

  /// A voter or too many nodes are silent, and any of them may remember one.
  public record Silent(List<String> nodes) implements Verdict {}

  /// Nothing but the order is missing.
  public record Unordered() implements Verdict {}

  public record Found() implements Verdict {}

  /// @param members the names of those that are not drained
  /// @param histories what each node that answered follows, drained or not; empty for none
  public static Verdict decide(
      boolean ordered, List<String> members, List<String> voters, Map<String, String> histories) {
    Optional<String> remembers =
        histories.entrySet().stream()
            .filter(node -> !node.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .min(Comparator.naturalOrder());
    if (remembers.isPresent()) {
      return new Remembered(remembers.get());
    }
    List<String> silent = members.stream().filter(name -> !histories.containsKey(name)).toList();
    if (silent.size() > members.size() / MEMBERS_PER_SILENT) {
      return new Silent(silent);
    }
    List<String> missing = voters.stream().filter(name -> !histories.containsKey(name)).toList();
    if (!missing.isEmpty()) {
      return new Silent(missing);
    }
    return ordered ? new Found() : new Unordered();
  }
}
