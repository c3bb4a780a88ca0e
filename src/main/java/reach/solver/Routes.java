package reach.solver;

import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.Sharding;
import reach.manifest.Ledger;
import reach.rpc.Hedger;
import reach.rpc.Transport;

/// How one node's rounds reach the groups: directly if they are few, and otherwise through a [Hub]
/// for each of about √groups sections.
///
/// A gateway's hubs for a section are the replicas of one of its groups. So it keeps to a few
/// peers, gateways spread evenly over all shard nodes, and a hub is left as long as every group is.
public final class Routes {
  /// With no more groups than this, the extra hop costs more than the calls that it saves.
  static final int MAX_DIRECT = 24;

  /// How many ordinary calls' time a call may take before it counts as slow.
  private static final int HUB_WEIGHT = 2;

  private static final int BULK_WEIGHT = 10;

  final Sharding sharding;
  final Ledger ledger;
  final Transport transport;
  final String self;
  private final Hedger hedger;
  private final Section all;
  private final List<Section> sections;

  /// @param self this node's name
  public Routes(
      Sharding sharding, Ledger ledger, Transport transport, String self, MeterRegistry meters) {
    this.sharding = sharding;
    this.ledger = ledger;
    this.transport = transport;
    this.self = self;
    hedger = new Hedger(transport, meters);
    all = new Section(0, sharding.groups());
    sections = isDirect() ? all.groups() : all.split((int) Math.round(Math.sqrt(all.size())));
  }

  /// The nodes that this one calls in a round.
  public List<Member> firstHops() {
    int place = place();
    return sections.stream()
        .flatMap(section -> ledger.replicas(hubGroup(section, place)).stream())
        .distinct()
        .toList();
  }

  /// Rounds to every group.
  Gather gather(long snapshot, Deadline deadline) {
    return new Gather(sharding, this::toAll, snapshot, deadline);
  }

  /// Rounds to just one of the first hops' groups, as a sample of all. Gateways differ in which.
  Gather sample(long snapshot, Deadline deadline) {
    int place = place();
    Section section = sections.get(place / sections.getFirst().size() % sections.size());
    Section group = Section.of(hubGroup(section, place));
    return new Gather(sharding, (Errand.Kind kind) -> to(group, kind), snapshot, deadline);
  }

  private Route toAll(Errand.Kind kind) {
    if (isDirect()) {
      return to(all, kind);
    }
    int place = place();
    int weight = HUB_WEIGHT * weightOf(kind);
    return new HubRoute(
        sections,
        section -> hubGroup(section, place),
        caller(Hub.METHOD, weight),
        groupCaller(Errand.Kind.ANSWERS));
  }

  Route to(Section section, Errand.Kind kind) {
    return new DirectRoute(section, groupCaller(kind));
  }

  private boolean isDirect() {
    return all.size() <= MAX_DIRECT;
  }

  private int place() {
    List<Member> gateways = ledger.gateways();
    return IntStream.range(0, gateways.size())
        .filter(i -> gateways.get(i).name().equals(self))
        .findFirst()
        .orElse(0);
  }

  private static int hubGroup(Section section, int place) {
    return section.first() + place % section.size();
  }

  private static int weightOf(Errand.Kind kind) {
    return kind == Errand.Kind.BULK_GROWTH ? BULK_WEIGHT : 1;
  }

  private Gather.Caller groupCaller(Errand.Kind kind) {
    Gather.Caller bare = caller("shard.query", weightOf(kind));
    return (group, request, deadline) -> {
      var message = ByteBuffer.allocate(4 + request.length).order(ByteOrder.LITTLE_ENDIAN);
      return bare.call(group, message.putInt(group).put(request).array(), deadline);
    };
  }

  private Gather.Caller caller(String method, int weight) {
    return (group, message, deadline) ->
        hedger.call(
            () -> ledger.replicas(group).stream().map(Member::rpc).toList(),
            new Hedger.Call(method, message, weight, deadline));
  }
}
