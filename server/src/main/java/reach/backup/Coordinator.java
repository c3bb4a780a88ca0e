package reach.backup;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Json;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Layout;
import reach.manifest.client.ManifestClient;
import reach.names.Dictionary;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.solver.Queries;

/// A gateway's part in backups and restores. Every gateway passes an order to the first one that
/// answers, so an operator may poll through any. If that one fails, the next starts the order
/// again.
public final class Coordinator {
  private static final String METHOD = "backup.order";

  /// What a coordinating gateway works with.
  ///
  /// @param history the id of the history that the node follows, once known
  public record Context(
      Host host,
      Jobs jobs,
      ManifestClient manifest,
      Dictionary dictionary,
      Queries queries,
      GroupRestore.Log blocks,
      ErasureSaver erasures,
      Supplier<Optional<String>> history) {
    /// Learns every name that was committed before this call.
    void syncNames(Job job) {
      var _ =
          job.insist(
              deadline -> {
                dictionary.sync(deadline);
                return true;
              });
    }
  }

  private final Context node;

  private Coordinator(Context node) {
    this.node = node;
  }

  public static Coordinator start(Context node) {
    node.jobs()
        .serveWatched(
            METHOD,
            Order.class,
            (order, job) -> {
              job.awaitLiveCaller();
              return switch (order.kind()) {
                case BACKUP -> ClusterBackup.run(node, order, job);
                case RESTORE -> ClusterRestore.run(node, order, job);
              };
            });
    ReadBack.serve(node.jobs(), Role.GATEWAY);
    return new Coordinator(node);
  }

  /// Starts an order unless it is under way, and says how it stands about a second later at most.
  public JobStatus poll(Order order, Deadline deadline) {
    String id = order.kind() + " " + order.id() + " " + order.location().place();
    byte[] poll = Versioned.write(new Jobs.Poll(id, Json.write(order)));
    var call = new Hedger.Call(METHOD, poll, Timing.ATTEMPT_TIMEOUT, deadline);
    return Versioned.read(node.host().hedger().callOne(gateways(), call), JobStatus.class);
  }

  /// A gateway that is drained of its data still serves, but is likelier to have gone.
  private List<Member> gateways() {
    Layout layout = node.manifest().layout();
    return Stream.concat(
            layout.ring(Role.GATEWAY).stream(),
            layout.members().stream().filter(member -> member.has(Role.GATEWAY)))
        .distinct()
        .toList();
  }
}
