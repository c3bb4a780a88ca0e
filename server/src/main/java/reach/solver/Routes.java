package reach.solver;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Section;
import reach.manifest.GroupSets;
import reach.manifest.ManifestReader;
import reach.question.GroupCall;
import reach.rpc.Transport;
import reach.runtime.Cohort;
import reach.runtime.Hedger;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.sketch.Sharding;
import reach.stream.LocalReplicas;
import reach.stream.Proxies;
import reach.stream.StepServer;
import reach.stream.StreamRoutes;

/// How one node's rounds reach the groups: directly if they are few, and otherwise through a [Hub]
/// for each of about √groups sections.
public final class Routes {
  /// With no more groups than this, the extra hop costs more than the calls that it saves.
  static final int MAX_DIRECT = 24;

  /// Hubs that also hold replicas take time from answering, so they pay off only past this many.
  static final int MAX_DIRECT_WITHOUT_SPARES = 64;

  /// How many ordinary calls' time a call may take before it counts as slow.
  private static final int HUB_WEIGHT = 4;

  private static final int BULK_WEIGHT = 10;

  /// Such a call waits its turn behind others like it, so it is not slow until 10 s have passed. A
  /// silent replica is still left at once.
  private static final int BACKGROUND_WEIGHT = 100;

  final ManifestReader manifest;
  final Transport transport;
  final String self;
  private final Hedger hedger;
  private final GroupSets founding;
  private final Affinity affinity;
  private final Proxies proxies;

  /// @param sharding that of the founding set
  /// @param self this node's name
  public Routes(Sharding sharding, ManifestReader manifest, Hedger hedger, String self) {
    founding = GroupSets.founding(sharding);
    this.manifest = manifest;
    transport = hedger.transport();
    this.self = self;
    this.hedger = hedger;
    affinity = new Affinity(hedger.scheduler().clock());
    proxies = new Proxies(manifest, hedger.scheduler(), self);
  }

  GroupSets sets() {
    return manifest.groupSets(founding);
  }

  boolean isRetired(GroupSet set) {
    return sets().isRetired(set.first());
  }

  /// The nodes that this one normally calls in a round.
  public List<Address> firstHops() {
    GroupSet set = sets().serving();
    Proxies.Table table = proxies.of(set);
    Stream<List<Address>> hops =
        isDirect(set)
            ? set.groups().mapToObj(group -> addresses(manifest.replicas(group)))
            : table.sections().stream().map(section -> hubsOf(section, table));
    return hops.flatMap(List::stream).distinct().toList();
  }

  /// Lets a gateway without the shard role be its own last hub and relay.
  public StepServer serveSelf() {
    Hub.serve(this);
    return StepServer.start(stream(), LocalReplicas.NONE);
  }

  /// Rounds to every group.
  Gather gather(long snapshot, Deadline deadline) {
    return new Gather(sets(), this::isRetired, this::toAll, snapshot, deadline);
  }

  /// The same in one set, which need not serve.
  Gather gather(GroupSet set, long snapshot, Deadline deadline) {
    return new Gather(
        new GroupSets(List.of(set), null, set.serial(), null),
        this::isRetired,
        this::toAll,
        snapshot,
        deadline);
  }

  Scheduler scheduler() {
    return hedger.scheduler();
  }

  StreamRoutes stream() {
    return new StreamRoutes(founding, manifest, hedger, self);
  }

  private Route toAll(GroupSet set, Errand.Kind kind) {
    return isDirect(set)
        ? directly(set.section(), kind, group -> addresses(manifest.replicas(group)))
        : throughHubs(proxies.of(set), kind);
  }

  /// For a hub, which refuses as soon as it finds a group out of its reach, since another may not.
  Route asHub(Section groups, Errand.Kind kind) {
    groups.groups().forEach(group -> withinReach(group.first()));
    return directly(groups, kind, this::withinReach);
  }

  private List<Address> withinReach(int group) {
    List<Member> replicas = manifest.replicas(group);
    if (!replicas.isEmpty() && replicas.stream().allMatch(hedger::isUnreachable)) {
      replicas.forEach(replica -> hedger.pingRarely(replica.rpc()));
      throw new Refusal(
          Reason.UNAVAILABLE,
          "%s reaches no replica of %s".formatted(self, sets().describe(group)));
    }
    return addresses(replicas);
  }

  private Route throughHubs(Proxies.Table table, Errand.Kind kind) {
    List<Section> sections = table.sections();
    Supplier<Cohort> cohort = cohorts(kind, sections.size(), HUB_WEIGHT * weightOf(kind));
    var timer = new RoundTimer(hedger.meters(), scheduler().clock(), "hubs", kind, sections.size());
    return new HubRoute(
        sections,
        (part, message, deadline) -> {
          Deadline usual = scheduler().after(Timing.BRIEF_TIMEOUT);
          Supplier<List<Address>> candidates =
              () -> usual.passed() ? lastHubsOf(part, table) : hubsOf(part, table);
          var call = hedger.callReplica(candidates, Hub.METHOD, message, cohort.get(), 0, deadline);
          // The roll call of a late section asks for single groups.
          return part.size() > 1 ? timer.timing(part.first(), call) : call;
        },
        table::group,
        table.hasSpares());
  }

  private boolean isDirect(GroupSet set) {
    return set.size() <= MAX_DIRECT
        || (set.size() <= MAX_DIRECT_WITHOUT_SPARES && !proxies.of(set).hasSpares());
  }

  private List<Address> hubsOf(Section section, Proxies.Table table) {
    List<Address> spares = addresses(table.spareHubs(section));
    if (spares.stream().filter(hedger::trusts).count() > 1) {
      return spares;
    }
    List<Address> replicas = addresses(manifest.replicas(table.group(section)));
    List<Address> others =
        replicas.stream().anyMatch(hedger::trusts) ? replicas : lastHubsOf(section, table);
    return Stream.concat(spares.stream(), others.stream()).distinct().toList();
  }

  /// For when the usual hubs are late or refuse. A spare may be cut off from all but the gateways,
  /// and shard nodes from each other, so the last hub is the gateway itself.
  private List<Address> lastHubsOf(Section section, Proxies.Table table) {
    return Stream.concat(manifest.replicas(table.group(section)).stream(), proxies.last())
        .map(Member::rpc)
        .distinct()
        .toList();
  }

  private Route directly(Section groups, Errand.Kind kind, IntFunction<List<Address>> replicas) {
    Supplier<Cohort> cohort = cohorts(kind, groups.size(), weightOf(kind));
    var timer = new RoundTimer(hedger.meters(), scheduler().clock(), "groups", kind, groups.size());
    return new DirectRoute(
        groups,
        (group, request, deadline) ->
            timer.timing(
                group,
                hedger.callReplica(
                    () -> replicas.apply(group),
                    GroupCall.METHOD,
                    new GroupCall(group, kind.isBackground(), request).toBytes(),
                    cohort.get(),
                    affinity.of(request),
                    deadline)));
  }

  /// The cohort of each call of a round. Sums start a few at a time, and a long job's calls wait
  /// their turn, so each of those stands alone.
  private Supplier<Cohort> cohorts(Errand.Kind kind, int calls, int weight) {
    var all = new Cohort(scheduler(), calls, weight);
    return () -> kind == Errand.Kind.ANSWERS ? all : new Cohort(scheduler(), 1, weight);
  }

  private static int weightOf(Errand.Kind kind) {
    return switch (kind) {
      case ANSWERS -> 1;
      case SUMS -> BULK_WEIGHT;
      case BACKGROUND_SUMS, BACKGROUND_ANSWERS -> BACKGROUND_WEIGHT;
    };
  }

  private static List<Address> addresses(List<Member> nodes) {
    return nodes.stream().map(Member::rpc).toList();
  }
}
