package reach.manifest;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.wire.FormatLevel;

/// A [View] joined with the founders, and indexed. A member has the catalog's role just while it is
/// in the [VoterSet]. Immutable.
public final class Layout {
  /// How many copies of each block and each group a large enough cluster keeps.
  public static final int COPIES = 3;

  /// With fewer failure domains, the loss of one would leave too few for a [#quorum] of two.
  private static final int DOMAINS_TO_SPARE_ONE = 3;

  private final List<Member> founders;
  private final GroupSets foundingSets;
  private final View view;
  private final VoterSet voters;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final Map<Role, List<Member>> rings = new HashMap<>();
  private final Map<Role, Integer> domainCounts = new HashMap<>();

  private Layout(List<Member> founders, GroupSets foundingSets, View view) {
    this.foundingSets = foundingSets;
    this.founders = founders;
    this.view = view;
    voters = Objects.requireNonNullElseGet(view.voters(), () -> VoterSet.of(founders));
    var forgotten = Set.copyOf(view.forgotten());
    Stream.concat(founders.stream(), view.joined().stream())
        .filter(member -> !forgotten.contains(member.name()))
        .map(voters::withRole)
        .forEach(member -> members.put(member.name(), member));
    for (Role role : Role.values()) {
      var active = members().stream().filter(m -> m.has(role) && !isDraining(m.name()));
      rings.put(role, interleaveDomains(active.toList()));
      domainCounts.put(role, Quorum.domainsOf(ring(role)));
    }
  }

  /// The layout that a cluster starts with. The catalog's log is replayed on top of it, so it must
  /// never change for a given configuration.
  public static Layout first(NodeConfig config) {
    var unplaced =
        new Layout(config.founders(), GroupSets.founding(config.sharding()), View.first(List.of()));
    return unplaced.with(View.first(unplaced.spread(config.sharding().groups())));
  }

  /// Where groups that hold nothing yet go.
  public List<Placement> spread(int groups) {
    var placements = new ArrayList<Placement>();
    List<Member> ring = ring(Role.SHARD);
    // By load and then by place in the ring, which is the order of preference.
    int[] load = new int[ring.size()];
    var free =
        new TreeSet<Integer>(
            Comparator.<Integer>comparingInt(at -> load[at]).thenComparingInt(at -> at));
    IntStream.range(0, ring.size()).forEach(free::add);
    for (int group = 0; group < groups; group++) {
      var chosen = new ArrayList<Integer>();
      var domains = new HashSet<String>();
      while (chosen.size() < copies(Role.SHARD)) {
        int next =
            free.stream()
                .filter(at -> !domains.contains(ring.get(at).domain()))
                .findFirst()
                .orElse(free.first());
        free.remove(next);
        load[next]++;
        chosen.add(next);
        domains.add(ring.get(next).domain());
      }
      free.addAll(chosen);
      placements.add(Placement.settled(chosen.stream().map(at -> ring.get(at).name()).toList()));
    }
    return placements;
  }

  public Layout with(View changed) {
    return new Layout(founders, foundingSets, changed);
  }

  public View view() {
    return view;
  }

  public List<Member> members() {
    return List.copyOf(members.values());
  }

  public VoterSet voters() {
    return voters;
  }

  /// The members that are not draining.
  public List<Member> active() {
    return members.values().stream().filter(member -> !isDraining(member.name())).toList();
  }

  public boolean isForgotten(String name) {
    return view.forgotten().contains(name);
  }

  public Optional<Member> member(String name) {
    return Optional.ofNullable(members.get(name));
  }

  /// The members with these names, in order. Names that this layout does not know yet are left out.
  public List<Member> named(Collection<String> names) {
    return names.stream().flatMap(name -> member(name).stream()).toList();
  }

  public boolean isDraining(String name) {
    return view.draining().contains(name);
  }

  public GroupSets sets() {
    return Objects.requireNonNullElse(view.sets(), foundingSets);
  }

  /// Those of every set.
  public IntStream groups() {
    return sets().all().stream().flatMapToInt(GroupSet::groups);
  }

  /// Without those that are being built.
  public IntStream servedGroups() {
    return sets().served().stream().flatMapToInt(GroupSet::groups);
  }

  /// A group that this layout does not have is placed nowhere.
  public Placement placement(int group) {
    int place = sets().placeOf(group);
    return place < 0 ? Placement.NOWHERE : view.placements().get(place);
  }

  /// The members of a role that are not draining, with neighbours in different failure domains as
  /// far as possible.
  public List<Member> ring(Role role) {
    return Objects.requireNonNull(rings.get(role));
  }

  /// The ring, begun at the `index`th of `count` evenly spaced points.
  public List<Member> ringFrom(Role role, int index, int count) {
    var ring = new ArrayList<>(ring(role));
    Collections.rotate(ring, (int) -((long) index * ring.size() / count));
    return ring;
  }

  /// The ring of log nodes, begun at a writer's own place, so that writers spread evenly. Writers
  /// are gateways, shard nodes during a restore, or log nodes that spool.
  public List<Member> logsFor(Member writer) {
    List<Member> writers =
        ring(Stream.of(Role.GATEWAY, Role.SHARD).filter(writer::has).findFirst().orElse(Role.LOG));
    return ringFrom(
        Role.LOG,
        Math.max(0, writers.indexOf(voters.withRole(writer))),
        Math.max(1, writers.size()));
  }

  /// The full number of copies on nodes of this role.
  public int copies(Role role) {
    return Math.min(COPIES, ring(role).size());
  }

  /// The nodes of a role that must have a block, a mark or a group before anything relies on it:
  /// the full number, in two failure domains if the role spans three or more. So the loss of one
  /// domain neither takes every copy nor stops ingest. What the log has saved in two domains stays
  /// in two once it is truncated, even if the shard nodes span only two.
  ///
  /// Nodes that are down count until they are drained, since a partition looks like their loss.
  public Quorum quorum(Role role) {
    int own = domainCounts.getOrDefault(role, 0);
    int most = Math.max(own, domainCounts.getOrDefault(Role.LOG, 0));
    return new Quorum(copies(role), Math.min(own, most >= DOMAINS_TO_SPARE_ONE ? 2 : 1));
  }

  /// Whether a snapshot is always marked on three nodes before an answer shows it. Three voters
  /// need that to restart one while another is down. Three nodes in all could then answer nothing
  /// with one down, so they do without. So does a cluster with a drained voter, since the nodes
  /// that a change [waits for][View#toNotify] must include some that cannot be forgotten.
  ///
  /// From format level 10 on, it also holds during a step that begins or ends with three voters.
  public boolean marksAnswersOnThreeNodes() {
    boolean threeVote =
        view.level() >= FormatLevel.FOURTH
            ? voters.seated().size() == 3 || voters.target().size() == 3
            : view.level() >= FormatLevel.THIRD && voters.all().size() == 3;
    return threeVote
        && voters.all().stream().noneMatch(voter -> isDraining(voter.name()))
        && copies(Role.LOG) == COPIES
        && active().size() > COPIES;
  }

  /// Whether these nodes are in as many failure domains as a role's [#quorum] needs.
  public boolean spansQuorum(Role role, Collection<String> names) {
    return quorum(role).isSpannedBy(named(names));
  }

  /// Whether those of a role's nodes that pass a test make its [#quorum]. Draining ones never
  /// count.
  public boolean hasQuorum(Role role, Predicate<String> counts) {
    return quorum(role).isMetBy(ring(role).stream().filter(m -> counts.test(m.name())).toList());
  }

  /// How many failure domains these nodes are in.
  public long domainsOf(Collection<String> names) {
    return Quorum.domainsOf(named(names));
  }

  public boolean sharesDomain(Member member, Collection<String> others) {
    return named(others).stream().anyMatch(other -> other.domain().equals(member.domain()));
  }

  private static List<Member> interleaveDomains(List<Member> nodes) {
    var position = new HashMap<Member, Double>();
    for (var domain : nodes.stream().collect(Collectors.groupingBy(Member::domain)).values()) {
      for (int rank = 0; rank < domain.size(); rank++) {
        position.put(domain.get(rank), (rank + 0.5) / domain.size());
      }
    }
    return nodes.stream()
        .sorted(
            Comparator.comparing((Member m) -> position.getOrDefault(m, 0.0))
                .thenComparing(Member::domain))
        .toList();
  }
}
