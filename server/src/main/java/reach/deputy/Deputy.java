package reach.deputy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.catalog.CatalogClient;
import reach.catalog.CatalogProtocol;
import reach.catalog.CommitResult;
import reach.catalog.GroupCommit;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.names.NameSieve;
import reach.rpc.Transport;
import reach.runtime.Deputies;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Loop;

/// A node's part in the tree between a large cluster and its catalog. Every node runs it: deputies
/// serve the others, voters sift the deputies' new names, and all keep their connections open.
public final class Deputy implements AutoCloseable {
  /// A list of commands in, a [CommitResult] out.
  static final String SUBMIT = "deputy.submit";

  /// An entry of the name log in, a length out.
  static final String APPEND_NAMES = "deputy.append-names";

  /// An index in, a list of entries out.
  static final String POLL_NAMES = "deputy.poll-names";

  /// As [#POLL_NAMES], for an entry that is known to exist.
  static final String FETCH_NAMES = "deputy.fetch-names";

  /// As [#APPEND_NAMES], from a deputy to a voter.
  private static final String SIFT_NAMES = "deputy.sift-names";

  private static final Duration SIFT_HEDGE_DELAY = Duration.ofSeconds(1);
  private static final int SLOWEST_BYTES_PER_MILLI = 300;
  private static final Duration SIFT_SPACING = Duration.ofMillis(20);
  private static final Duration GREETING_PERIOD = Duration.ofSeconds(8);

  private final Host host;
  private final CatalogClient catalog;
  private final Loop greeting;

  private Deputy(Host host) {
    this.host = host;
    catalog = new CatalogClient(host.voters()::all, host.hedger());
    greeting = new Loop(host.scheduler(), "greeting");
  }

  /// It rests while the cluster has no deputies.
  public static Deputy start(Host host) {
    var node = new Deputy(host);
    // Any log node may become a deputy.
    if (host.config().self().has(Role.LOG)) {
      node.serveNodes(() -> host.deputies().spacing());
    }
    // Any node may come to vote.
    var sieve = new NameSieve(host.scheduler(), () -> SIFT_SPACING, node.catalog::appendNames);
    node.serve(
        SIFT_NAMES, (entry, until) -> CatalogProtocol.encodeNumber(sieve.append(entry, until)));

    node.greeting.start(node::greet);
    return node;
  }

  private void serveNodes(Supplier<Duration> spacing) {
    var commits = new GroupCommit(spacing, catalog::submitAll);
    var names = new NameCache(host.scheduler(), spacing, catalog);
    var sieve = new NameSieve(host.scheduler(), spacing, this::siftAtVoter);
    serve(
        SUBMIT,
        (request, deadline) -> {
          CommitResult receipt = commits.submit(CatalogProtocol.decodeList(request), deadline);
          names.learn(receipt.nameLogLength());
          return receipt.toBytes();
        });
    serve(
        APPEND_NAMES,
        (entry, deadline) -> CatalogProtocol.encodeNumber(sieve.append(entry, deadline)));
    serve(
        POLL_NAMES,
        (request, deadline) ->
            CatalogProtocol.encodeList(
                names.read(CatalogProtocol.decodeNumber(request), deadline)));
    serve(
        FETCH_NAMES,
        (request, deadline) -> {
          long from = CatalogProtocol.decodeNumber(request);
          names.learn(from + 1);
          return CatalogProtocol.encodeList(names.read(from, deadline));
        });
  }

  /// Every deputy asks the voters in the same order, so that one sieve sees all names.
  private long siftAtVoter(byte[] entry, Deadline deadline) {
    Duration hedgeDelay = SIFT_HEDGE_DELAY.plusMillis(entry.length / SLOWEST_BYTES_PER_MILLI);
    var call = new Hedger.Call(SIFT_NAMES, entry, hedgeDelay, deadline);
    return CatalogProtocol.decodeNumber(host.hedger().callOne(host.voters().all(), call));
  }

  private void serve(String method, Transport.Handler handler) {
    host.transport().serve(method, handler);
  }

  /// A failover then costs no handshake, and finds no route that has gone cold.
  private Duration greet() {
    Deputies deputies = host.deputies();
    if (deputies.all().isEmpty()) {
      return GREETING_PERIOD;
    }
    var peers = new ArrayList<>(deputies.of(host.config().self()));
    if (host.config().self().has(Role.LOG) || host.voters().includesSelf()) {
      peers.addAll(host.voters().all());
    }
    Deadline deadline = host.scheduler().after(GREETING_PERIOD);
    for (Member peer : peers) {
      var _ = host.transport().ping(peer.rpc(), deadline);
    }
    return GREETING_PERIOD;
  }

  @Override
  public void close() {
    greeting.stop();
  }
}
