package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import reach.base.Deadline;
import reach.catalog.LogPosition;
import reach.manifest.ManifestClient;
import reach.manifest.View;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Saves a node's [CommitMark] and [Membership], and answers the [CommitMarkWriter]s and
/// [CommitMarkQuery]s of other nodes.
final class CommitMarkService implements AutoCloseable {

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
    roles.serve(CommitMarkWriter.METHOD, this::sync);
    host.transport().serve(CommitMarkQuery.METHOD, this::promise);
    saving.start(() -> save(manifest.layout().view()));
  }

  CommitMarkStore marks() {
    return marks;
  }

  Membership membership() {
    return membership;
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
