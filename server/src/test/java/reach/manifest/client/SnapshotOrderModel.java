package reach.manifest.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.NodeConfig;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Layout;
import reach.manifest.machine.ManifestMachine;
import reach.rpc.LocalNetwork;
import reach.rpc.Transport;
import reach.runtime.Hedgers;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// Plays a random run of commits, marks and answers under the real [NewestMarked], while nodes are
/// cut off, restart and lag, and the real manifest changes members and voters.
///
/// An answer that goes back must be of a marked snapshot, and no earlier than any acknowledgement
/// or answer before it. A writer may act long after it read its snapshot and layout.
final class SnapshotOrderModel {
  private static final int NODES = 6;
  private static final int STEPS = 150;

  enum Flaw {
    NONE,
    /// A snapshot is acknowledged as soon as it is marked.
    VOTERS_ARE_NOT_TOLD,
    /// A voter that restarts takes what it knows for all there is.
    RESTARTS_ARE_IGNORED,
    /// So does one that has missed views.
    VIEWS_ARE_IGNORED
  }

  /// @param wentBack how many answers were of an earlier snapshot than the newest
  record Result(@Nullable String violation, int seed, int wentBack) {}

  private record Read(Layout layout, long snapshot) {}

  private final NodeConfig config = Configs.ofVotersAmong(3, 4);
  private final ManifestMachine machine = new ManifestMachine(config);
  private final LocalNetwork network = new LocalNetwork();
  private final NewestMarked[] nodes = new NewestMarked[NODES];
  private final List<Transport> transports = new ArrayList<>();
  private final List<Read> writers = new ArrayList<>();
  private final SplittableRandom random;
  private final Flaw flaw;
  private volatile Set<Integer> away = Set.of();
  private long newest;
  private long marked;
  private long shown;
  private int wentBack;
  private @Nullable String violation;

  private SnapshotOrderModel(Flaw flaw, int seed) {
    this.flaw = flaw;
    random = new SplittableRandom(seed);
    apply(new Command.Found("history", null, FormatLevel.FOURTH));
    for (int number = 0; number < NODES; number++) {
      int node = number;
      transports.add(network.join(Configs.member(node, 4).rpc()));
      transports.getLast().serve(NewestMarked.METHOD, (request, _) -> answer(node, request));
      restart(node);
      read(node);
    }
  }

  static Result play(Flaw flaw, int runs) {
    int wentBack = 0;
    for (int seed = 0; seed < runs; seed++) {
      var model = new SnapshotOrderModel(flaw, seed);
      for (int step = 0; step < STEPS && model.violation == null; step++) {
        model.step();
      }
      wentBack += model.wentBack;
      if (model.violation != null) {
        return new Result(model.violation, seed, wentBack);
      }
    }
    return new Result(null, runs, wentBack);
  }

  private void step() {
    int node = random.nextInt(NODES);
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        newest++;
        writers.add(new Read(machine.layout(), newest));
      }
      case 2, 3 -> acknowledge(node);
      case 4 -> restart(node);
      case 5, 6, 7 -> read(node);
      case 8 -> change();
      default -> goBack(node);
    }
  }

  private void acknowledge(int node) {
    if (writers.isEmpty()) {
      return;
    }
    Read writer = writers.remove(random.nextInt(writers.size()));
    marked = Math.max(marked, writer.snapshot);
    cutOffSome(writer.layout);
    try {
      if (flaw != Flaw.VOTERS_ARE_NOT_TOLD) {
        nodes[node].tell(writer.layout, writer.snapshot, soon());
      }
      shown = Math.max(shown, writer.snapshot);
    } catch (Refusal _) {
      // One voter may have heard of it.
    }
  }

  private void goBack(int node) {
    read(node);
    cutOffSome(machine.layout());
    OptionalLong known;
    try {
      known = nodes[node].read(machine.layout(), 0, soon());
    } catch (Refusal _) {
      return;
    }
    known.ifPresent(
        snapshot -> {
          if (snapshot < shown || snapshot > marked) {
            violation =
                "%d follows %d, and the newest mark is of %d".formatted(snapshot, shown, marked);
          }
          shown = snapshot;
          wentBack += snapshot < newest ? 1 : 0;
        });
  }

  /// At least one voter, so that which two answer does not depend on timing.
  private void cutOffSome(Layout layout) {
    var voters = layout.voters().all();
    var some = new HashSet<Integer>();
    do {
      some.add(voters.get(random.nextInt(voters.size())).port());
    } while (random.nextInt(3) == 0);
    away = some;
  }

  private void change() {
    Layout layout = machine.layout();
    long version = layout.view().version();
    String name = "n" + random.nextInt(NODES);
    int next = Math.min(NODES - 1, layout.members().size());
    apply(
        switch (random.nextInt(8)) {
          case 0 -> new Command.Boot(Configs.member(next, 4), null);
          case 1, 2 -> new Command.EndNotice(version);
          case 3 -> new Command.ChangeVoters(layout.voters().version(), name, "n0");
          case 4 ->
              new Command.StepVoters(
                  layout.voters().changing().isPresent() ? layout.voters().version() : -1);
          default -> {
            String other = "n" + (3 + random.nextInt(2));
            yield new Command.SetDraining(version, other, !layout.isDraining(other));
          }
        });
  }

  private void restart(int node) {
    nodes[node] = new NewestMarked(Hedgers.over(transports.get(node)));
    if (flaw == Flaw.RESTARTS_ARE_IGNORED) {
      nodes[node].follow(machine.layout(), 0);
    }
  }

  private void read(int node) {
    boolean ignored =
        flaw == Flaw.VIEWS_ARE_IGNORED && machine.layout().view().undrainedIn() != null;
    nodes[node].follow(machine.layout(), ignored ? 0 : newest);
  }

  private byte[] answer(int node, byte[] request) {
    if (away.contains(node)) {
      throw new Refusal(Reason.UNAVAILABLE, "cut off");
    }
    return nodes[node].take(request);
  }

  private void apply(Command command) {
    var _ = machine.apply(Versioned.write(new Envelope(Long.MAX_VALUE, command)));
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(60));
  }
}
