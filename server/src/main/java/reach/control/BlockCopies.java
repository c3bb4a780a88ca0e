package reach.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Command.NewHolder;
import reach.manifest.Layout;
import reach.wire.FormatLevel;

/// Counts the blocks' missing copies, and finds new holders for blocks that are on log nodes that
/// are gone, or in too few failure domains.
final class BlockCopies {
  private static final int MAX_NEW_HOLDERS = 2_000;

  /// Without a limit, a block that no holder can supply would be assigned to every log node in
  /// turn.
  private static final int MAX_HOLDERS = 3 * Layout.COPIES;

  private BlockCopies() {}

  /// Only a node that has all its blocks is given more, so copying goes at the nodes' own pace.
  ///
  /// @param gone the log nodes that have been silent, short of blocks or draining for
  ///   `dead_seconds`
  static List<NewHolder> plan(Observation observation, Set<String> gone) {
    Layout layout = observation.layout();
    List<Member> targets =
        layout.ring(Role.LOG).stream()
            .filter(node -> observation.keepsBlocks(node.name()))
            .toList();
    BlockPage log = observation.manifest().kept();
    var added = new ArrayList<NewHolder>();
    var choices = new HashMap<List<String>, List<Member>>();
    for (int i = 0; i < log.blocks().size() && added.size() < MAX_NEW_HOLDERS; i++) {
      List<String> holders = log.blocks().get(i).holders();
      List<Member> best =
          choices.computeIfAbsent(holders, _ -> choose(observation, holders, gone, targets));
      if (!best.isEmpty()) {
        added.add(new NewHolder(log.snapshotAt(i), best.get(i % best.size()).name()));
      }
    }
    return added;
  }

  /// The nodes that are best placed to join these holders; none if there is no need or no source.
  private static List<Member> choose(
      Observation observation, List<String> holders, Set<String> gone, List<Member> targets) {
    Layout layout = observation.layout();
    List<String> left = holders.stream().filter(node -> !gone.contains(node)).toList();
    int wanted = layout.copies(Role.LOG);
    if (layout.domainsOf(left) >= wanted
        || holders.size() >= MAX_HOLDERS
        || holders.stream().allMatch(node -> observation.log(node).isEmpty())) {
      return List.of();
    }
    var others = targets.stream().filter(node -> !holders.contains(node.name())).toList();
    var apart = others.stream().filter(node -> !layout.sharesDomain(node, left)).toList();
    return apart.isEmpty() && left.size() < wanted ? others : apart;
  }

  /// The draining nodes that still hold blocks, since truncation has not emptied them in time.
  static List<String> lingering(Observation observation, Set<String> gone) {
    return gone.stream()
        .filter(observation.layout()::isDraining)
        .filter(node -> holdersWith(node, observation).findAny().isPresent())
        .toList();
  }

  /// Whether every block of a node has a quorum of copies on nodes that stay.
  static boolean canRelease(String node, Observation observation) {
    Layout layout = observation.layout();
    long epoch = observation.progress().epoch();
    Set<String> complete =
        layout.ring(Role.LOG).stream()
            .map(Member::name)
            .filter(observation::keepsBlocks)
            .filter(each -> observation.log(each).orElseThrow().auditedEpoch() >= epoch)
            .collect(Collectors.toSet());
    // Below this level a new holder does not advance the epoch.
    return layout.view().level() >= FormatLevel.SECOND
        && holdersWith(node, observation)
            .distinct()
            .allMatch(
                holders ->
                    layout.hasQuorum(
                        Role.LOG, log -> holders.contains(log) && complete.contains(log)));
  }

  private static Stream<List<String>> holdersWith(String node, Observation observation) {
    return observation.manifest().kept().blocks().stream()
        .map(Block::holders)
        .filter(holders -> holders.contains(node));
  }

  static int missing(Observation observation) {
    int wanted = observation.layout().copies(Role.LOG);
    var lackByHolders = new HashMap<List<String>, Integer>();
    int missing = 0;
    boolean allUp =
        observation.layout().members().stream()
            .allMatch(node -> !node.has(Role.LOG) || observation.log(node.name()).isPresent());
    for (Block block : observation.manifest().kept().blocks()) {
      if (block.addsPairs() && !(allUp && block.holders().size() >= wanted)) {
        missing +=
            lackByHolders.computeIfAbsent(
                block.holders(),
                holders -> {
                  long up =
                      holders.stream().filter(node -> observation.log(node).isPresent()).count();
                  return (int) Math.max(0, wanted - up);
                });
      }
    }
    return missing
        + observation.layout().members().stream()
            .flatMap(node -> observation.log(node.name()).stream())
            .mapToInt(LogNode.Report::missing)
            .sum();
  }
}
