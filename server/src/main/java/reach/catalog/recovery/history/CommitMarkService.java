package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import reach.base.Deadline;
import reach.catalog.LogPosition;
import reach.manifest.CommitMarker;
import reach.manifest.ManifestClient;
import reach.manifest.View;
import reach.rpc.Transport;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Saves a node's [CommitMark] and [Membership], sends the mark to log nodes, and answers other
/// nodes' writes and [CommitMarkQuery]s.
final class CommitMarkService implements AutoCloseable {
  /// A [LogPosition] in, and nothing out once it is on the log node's disk.
  private static final String WRITE = "history.write-mark";

  private final Host host;
  private final RecoveryFiles files;
  private final CommitMarkStore marks;
  private final Loop saving;
  private volatile Membership membership;

  /// @param host with the transport that reaches every node, whatever its incarnation
  CommitMarkService(Host host) {
    this.host = host;
    files = new RecoveryFiles(FlagFiles.folder(host.config()));
    marks = new CommitMarkStore(host, files);
    membership = files.readMembership();
    saving = new Loop(host.scheduler(), "commit-mark");
  }

  /// @param roles the transport of the node's roles
  void start(Transport roles, ManifestClient manifest) {
    roles.serve(WRITE, this::sync);
    host.transport().serve(CommitMarkQuery.METHOD, this::promise);
    saving.start(() -> save(manifest.layout().view()));
  }

  CommitMarkStore marks() {
    return marks;
  }

  Membership membership() {
    return membership;
  }

  /// Writes this node's own mark, which covers every commit that it has heard of: each reply raises
  /// the mark, and the node follows only a new era that includes it.
  ///
  /// @param roles the transport of the node's roles
  CommitMarker writer(Transport roles) {
    Hedger hedger = host.hedger().over(roles);
    return (candidates, copies, deadline) -> {
      byte[] seen = Versioned.write(marks.mark().seen());
      var call = new Hedger.Call(WRITE, seen, Timing.DISK_HEDGE_DELAY, deadline);
      hedger.callQuorum(candidates, copies, call);
    };
  }

  private byte[] sync(byte[] request, Deadline deadline) {
    marks.sync(Versioned.read(request, LogPosition.class), deadline);
    return new byte[0];
  }

  private byte[] promise(byte[] request, Deadline deadline) {
    long term = Versioned.read(request, CommitMarkQuery.Request.class).term();
    return Versioned.write(new CommitMarkQuery.Reply(marks.promise(term, deadline), membership));
  }

  private Duration save(View view) throws IOException {
    marks.save();
    // Version 0 is the view of a node that has not heard from the catalog yet.
    if (view.version() > 0 && !Membership.of(view).equals(membership)) {
      files.write(Membership.of(view));
      membership = Membership.of(view);
    }
    return Timing.UPKEEP_PERIOD;
  }

  @Override
  public void close() {
    saving.close();
  }
}
