package reach.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Section;
import reach.manifest.ManifestReader;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Chooses the nodes that call a section of the groups for a gateway: *hubs* for its rounds, and
/// *relays* for its steps. Thread-safe.
///
/// Spares, which hold no replica, come first. Then come the replicas of one of the section's
/// groups, so a proxy is left as long as every group is. The last is the gateway itself, since
/// shard nodes may be cut off from each other.
///
/// Gateways take turns at the hubs, which spreads the work. A relay works once for all its readers,
/// so there a dozen gateways keep together.
public final class Proxies {
  /// Being a hub takes about this many times less than being a replica.
  private static final int HOLDERS_PER_SPARE = 5;

  private static final int HUBS_PER_GATEWAY = 3;
  private static final int GATEWAYS_PER_RELAY = 12;
  private static final int RELAYS_PER_SPARE = 3;

  private final ManifestReader manifest;
  private final Scheduler scheduler;
  private final String self;

  /// By a set's serial.
  private final Map<Integer, Table> tables = new HashMap<>();

  /// @param self this node's name
  public Proxies(ManifestReader manifest, Scheduler scheduler, String self) {
    this.manifest = manifest;
    this.scheduler = scheduler;
    this.self = self;
  }

  public synchronized Table of(GroupSet set) {
    tables.values().removeIf(table -> table.expires.passed());
    return tables.computeIfAbsent(set.serial(), _ -> new Table(set.section()));
  }

  /// This node, if it is a gateway.
  public Stream<Member> last() {
    return manifest.gateways().stream().filter(gateway -> gateway.name().equals(self));
  }

  /// Which of the possible relays this gateway prefers.
  int turnAtRelays() {
    return place() / GATEWAYS_PER_RELAY;
  }

  private int place() {
    return Math.max(0, manifest.gateways().stream().map(Member::name).toList().indexOf(self));
  }

  /// What follows from every group's placement. An old one only spreads the work less well.
  public final class Table {
    private final Deadline expires = scheduler.after(Timing.SPARES_TRUSTED);
    private final int place = place();
    private final List<Section> sections;
    private final List<List<Member>> hubs = new ArrayList<>();
    private final List<Groups> relayed;
    private final List<Member> relays;

    private Table(Section all) {
      sections = all.split((int) Math.round(Math.sqrt(all.size())));
      Map<Set<Member>, List<Integer>> byHolders =
          IntStream.range(all.first(), all.end())
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      group -> Set.copyOf(manifest.replicas(group)),
                      LinkedHashMap::new,
                      Collectors.toList()));
      Set<Member> holders =
          byHolders.keySet().stream().flatMap(Set::stream).collect(Collectors.toSet());
      List<Member> nodes = manifest.shardNodes();
      List<Member> spares = nodes.stream().filter(node -> !holders.contains(node)).toList();

      sections.forEach(_ -> hubs.add(new ArrayList<>()));
      if (HOLDERS_PER_SPARE * spares.size() >= holders.size()) {
        // By its place among all nodes, so that no spare changes section when another gets a
        // replica.
        IntStream.range(0, nodes.size())
            .filter(i -> !holders.contains(nodes.get(i)))
            .forEach(i -> hubs.get(i % sections.size()).add(nodes.get(i)));
      }

      boolean atHand = byHolders.size() <= 2 * sections.size();
      relayed =
          (atHand
                  ? byHolders.values().stream().map(Groups::new)
                  : sections.stream().map(Groups::of))
              .toList();
      relays = atHand ? List.of() : spares;
    }

    /// About √groups ranges, each of which has its hubs.
    public List<Section> sections() {
      return sections;
    }

    /// The group whose replicas can be a section's hubs.
    public int group(Section section) {
      return section.first() + place % section.size();
    }

    /// Whether there are enough spares to do all of the hubs' work.
    public boolean hasSpares() {
      return hubs.stream().anyMatch(section -> !section.isEmpty());
    }

    /// The section's preferred hubs, if any.
    public List<Member> spareHubs(Section section) {
      List<Member> all = hubs.get(sections.indexOf(section));
      return IntStream.range(0, Math.min(HUBS_PER_GATEWAY, all.size()))
          .mapToObj(step -> all.get((place + step) % all.size()))
          .toList();
    }

    /// The groups that have the same holders, if that makes few sections, since a relay then has
    /// them all at hand. Otherwise they are the hubs' sections.
    List<Groups> relayedSections() {
      return relayed;
    }

    /// The section's preferred relay, as far as the spares go.
    Optional<Member> spareRelay(Groups section, int turn) {
      int relay = turn * relayed.size() + Math.max(0, relayed.indexOf(section));
      return relay < RELAYS_PER_SPARE * relays.size()
          ? Optional.of(relays.get(relay % relays.size()))
          : Optional.empty();
    }
  }
}
