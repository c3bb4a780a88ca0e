package reach.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.function.UnaryOperator;
import reach.base.Deadline;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.sketch.Household;

/// Holds each batch's digests and UUIDs to the case in which the cluster first got such IDs.
///
/// They are refused and not folded. Only fingerprints are stored, so a folded ID would part from
/// its pairs, and from an erasure, in the other case. Thread-safe.
final class CaseGuard {
  /// A case never changes while the cluster keeps its name.
  private record Known(String cluster, DigestCases cases) {}

  private static final int MORE_THAN_STRAYS = 200;

  private final Backend backend;
  private final ClusterName cluster;
  private volatile Known known = new Known("", DigestCases.NONE);

  CaseGuard(Backend backend, ClusterName cluster) {
    this.backend = backend;
    this.cluster = cluster;
  }

  DigestSample newSample() {
    return new DigestSample(known.cases);
  }

  /// Refuses a batch in another case than the cluster's, before its segments use up names. The
  /// catalog has the last word as the batch commits.
  ChangeRequest.Digests check(DigestCases checked, DigestSample sample, Deadline deadline) {
    Known last = known;
    if (sample.unsettled().isEmpty()
        && (checked.equals(DigestCases.NONE)
            || (last.cluster.equals(cluster.get()) && last.cases.includes(checked)))) {
      return new ChangeRequest.Digests(checked, sample.added());
    }
    DigestCases cases = settled(deadline);
    for (List<String> ids : sample.unsettled()) {
      if (!cases.hasLengthsOf(caseOf(ids.getFirst()))) {
        cases = cases.orElse(storedCase(ids, sample.added(), deadline));
      }
    }
    var _ = cases.with(checked);
    return new ChangeRequest.Digests(checked, sample.added().agreeingWith(cases));
  }

  /// Releases before 0.6.0 noted no case, but the shards show in which they hold these households.
  /// A few may be strays. But many settle it if the batch would add them in the other case, or a
  /// later batch of the same file, with only new households, would settle that one.
  private DigestCases storedCase(List<String> ids, DigestCases added, Deadline deadline) {
    int lower = held(ids, IdRules::foldDigest, deadline);
    int upper = held(ids, IdRules::raiseDigest, deadline);
    if (lower == upper) {
      return DigestCases.NONE;
    }
    String id = ids.getFirst();
    DigestCases stored = caseOf(lower > upper ? IdRules.foldDigest(id) : IdRules.raiseDigest(id));
    if (Math.max(lower, upper) >= MORE_THAN_STRAYS + 10 * Math.min(lower, upper)
        && !added.agreeingWith(stored).equals(added)) {
      settle(stored, deadline);
    }
    return stored;
  }

  private void settle(DigestCases stored, Deadline deadline) {
    try {
      backend.manifest().submit(new Command.MatchCases(stored.bits(), true), deadline);
    } catch (Refusal refusal) {
      // Another batch may have settled it meanwhile.
      if (refusal.reason() != Reason.MALFORMED) {
        throw refusal;
      }
    }
  }

  private int held(List<String> ids, UnaryOperator<String> spelling, Deadline deadline) {
    return backend
        .queries()
        .held(ids.stream().map(spelling).distinct().map(Household::of).toList(), deadline);
  }

  private static DigestCases caseOf(String id) {
    return new DigestCases(IdRules.caseBits(id.getBytes(US_ASCII), 0, id.length()));
  }

  private DigestCases settled(Deadline deadline) {
    String name = cluster.get();
    var command = new Command.MatchCases(DigestCases.NONE.bits(), false);
    var all = new DigestCases(backend.manifest().submit(command, deadline).number());
    known = new Known(name, all);
    return all;
  }
}
