package reach.catalog.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.VoterReport.DiskState;

/// Voter 0 is down, voter 1 restarts and voter 2 has kept running. It checks what [RecoveryModel]
/// assumes: that reading the marks meets a batch's, on whichever three nodes that is.
///
/// @param whole whether voter 1 is on its latest disk, and not on an image from before the batch
/// @param missed whether voter 2's log lacks the batch
/// @param others the nodes from 3 on
/// @param marked a bit for each node that synced the batch's mark
record TwoOfThree(boolean whole, boolean missed, List<State> others, int marked) {
  private static final LogPosition BEFORE = new LogPosition(4, 40);
  private static final LogPosition BATCH = new LogPosition(4, 60);
  private static final long FLOOR = 9;

  enum State {
    RUNNING,
    ON_AN_OLD_IMAGE,
    AWAY
  }

  static Stream<TwoOfThree> all(int nodes) {
    var all = new ArrayList<TwoOfThree>();
    for (List<State> others : states(nodes - 3).toList()) {
      for (int marked :
          IntStream.range(0, 1 << nodes).filter(set -> Integer.bitCount(set) == 3).toArray()) {
        for (int logs = 0; logs < 4; logs++) {
          all.add(new TwoOfThree((logs & 1) != 0, (logs & 2) != 0, others, marked));
        }
      }
    }
    return all.stream();
  }

  private static Stream<List<State>> states(int count) {
    return count == 0
        ? Stream.of(List.of())
        : states(count - 1)
            .flatMap(
                some ->
                    Stream.of(State.values())
                        .map(next -> Stream.concat(some.stream(), Stream.of(next)).toList()));
  }

  boolean losesTheBatch() {
    return !whole && missed && joins();
  }

  boolean joins() {
    var rules = new RecoveryRules(3, false);
    return rules.decide(poll(BATCH.term()), false) instanceof RecoveryRules.NewEra
        && rules.afterMarks(new RecoveryRules.TermFloor(FLOOR), marks(), poll(FLOOR))
            instanceof RecoveryRules.Join;
  }

  private List<VoterReport> poll(long term) {
    return List.of(
        report(DiskState.CURRENT, term, !missed, witness(2, true).vouching()),
        report(DiskState.WHOLE, term, whole, witness(1, whole)));
  }

  private static VoterReport report(DiskState disk, long term, boolean hasBatch, Witness witness) {
    Lineage log = Lineage.START.extendedTo(hasBatch ? BATCH : BEFORE);
    return new VoterReport(disk, term, log, LogPosition.NONE, witness);
  }

  /// Nothing is awaited, so that only the rules themselves can hold the voters back.
  private Summary marks() {
    var witnesses = new ArrayList<>(poll(FLOOR).stream().map(VoterReport::witness).toList());
    var silent = new ArrayList<>(List.of("n0"));
    for (int node = 3; node < 3 + others.size(); node++) {
      switch (others.get(node - 3)) {
        case RUNNING -> witnesses.add(witness(node, true).vouching());
        case ON_AN_OLD_IMAGE -> witnesses.add(witness(node, false));
        case AWAY -> silent.add("n" + node);
      }
    }
    return new Summary(witnesses, FLOOR, List.of(), silent);
  }

  private Witness witness(int node, boolean remembers) {
    LogPosition seen = remembers && (marked >> node & 1) != 0 ? BATCH : BEFORE;
    return new Witness("n" + node, node < 3, "history", List.of(), seen);
  }
}
