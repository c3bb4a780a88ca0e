package reach.history;

import java.io.IOException;
import java.time.Duration;
import reach.base.Deadline;
import reach.catalog.Position;
import reach.host.Host;
import reach.host.Loop;
import reach.host.Versioned;
import reach.manifest.ManifestClient;
import reach.manifest.View;
import reach.rpc.Transport;

/// Puts a node's [Witness] and [Roster] at the service of others: it saves them, takes a [Notary]'s
/// notes, and answers a [Hearing].
final class WitnessStand implements AutoCloseable {
  private static final Duration SAVE_PERIOD = Duration.ofMillis(500);

  private final Host host;
  private final WitnessFiles files;
  private final Witness witness;
  private final Loop saving;
  private volatile Roster roster;

  /// @param host with the transport that reaches every node, whatever its history
  WitnessStand(Host host, Runnable onNewEra) {
    this.host = host;
    files = new WitnessFiles(Marks.folder(host.config()));
    witness = new Witness(host, files, onNewEra);
    roster = files.readRoster();
    saving = new Loop(host.scheduler(), "witness");
  }

  /// @param roles the transport of the node's roles
  void open(Transport roles, ManifestClient manifest) {
    manifest.afterCommit(new Notary(host.with(roles), manifest, witness)::cover);
    roles.serve(Notary.NOTE, this::note);
    host.transport().serve(Hearing.TESTIFY, this::testify);
    saving.start(() -> save(manifest.layout().view()));
  }

  Witness witness() {
    return witness;
  }

  Roster roster() {
    return roster;
  }

  private byte[] note(byte[] request, Deadline deadline) {
    witness.note(Versioned.read(request, Position.class), deadline);
    return new byte[0];
  }

  private byte[] testify(byte[] request, Deadline deadline) {
    long term = Versioned.read(request, Hearing.Summons.class).term();
    return Versioned.write(new Hearing.Statement(witness.testify(term, deadline), roster));
  }

  private Duration save(View view) throws IOException {
    witness.save();
    // Version 0 is the view of a node that has not heard from the catalog yet.
    if (view.version() > 0 && !Roster.of(view).equals(roster)) {
      files.write(Roster.of(view));
      roster = Roster.of(view);
    }
    return SAVE_PERIOD;
  }

  @Override
  public void close() {
    saving.close();
  }
}
