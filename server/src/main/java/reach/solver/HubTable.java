package reach.solver;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reach.cluster.Member;
import reach.cluster.Section;
import reach.manifest.ManifestReader;

/// Which shard nodes one gateway uses as hubs. It keeps to a few for each section, and gateways
/// take turns, so that the work spreads evenly.
///
/// Shard nodes that hold no replica are preferred if there are enough of them to do all the work.
/// Otherwise, and if those fail, the hubs are the replicas of one of the section's groups. So a hub
/// is left as long as every group is.
final class HubTable {
  /// Being a hub takes about this many times less than being a replica.
  private static final int HOLDERS_PER_SPARE = 5;

  private static final int SPARES_PER_GATEWAY = 3;

  private final List<Section> sections;
  private final int place;
  private final List<List<Member>> spares = new ArrayList<>();

  /// @param caller a gateway
  HubTable(List<Section> sections, ManifestReader manifest, String caller) {
    this.sections = sections;
    List<Member> nodes = manifest.shardNodes();
    List<String> callers = manifest.gateways().stream().map(Member::name).toList();
    place = Math.max(0, callers.indexOf(caller));

    Set<Member> holders = new HashSet<>();
    IntStream.range(sections.getFirst().first(), sections.getLast().end())
        .forEach(g -> holders.addAll(manifest.replicas(g)));
    sections.forEach(_ -> spares.add(new ArrayList<>()));
    if (HOLDERS_PER_SPARE * (nodes.size() - holders.size()) >= holders.size()) {
      // By its place among all nodes, so that no spare changes section when another gets a replica.
      IntStream.range(0, nodes.size())
          .filter(i -> !holders.contains(nodes.get(i)))
          .forEach(i -> spares.get(i % sections.size()).add(nodes.get(i)));
    }
  }

  List<Section> sections() {
    return sections;
  }

  /// The group whose replicas can be a section's hubs.
  int group(Section section) {
    return section.first() + place % section.size();
  }

  boolean hasSpares() {
    return spares.stream().anyMatch(section -> !section.isEmpty());
  }

  /// The section's preferred hubs, if any.
  List<Member> spares(Section section) {
    List<Member> all = spares.get(sections.indexOf(section));
    return IntStream.range(0, Math.min(SPARES_PER_GATEWAY, all.size()))
        .mapToObj(step -> all.get((place + step) % all.size()))
        .toList();
  }
}
