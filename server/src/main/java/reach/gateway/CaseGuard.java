package reach.gateway;

import reach.base.Deadline;
import reach.base.DigestCases;
import reach.manifest.Command;
import reach.manifest.ManifestClient;

/// Holds each batch's digests and UUIDs to the case in which the cluster first got such IDs.
///
/// They are refused and not folded. Only fingerprints are stored, so a folded ID would part from
/// its pairs, and from an erasure, in the other case. Thread-safe.
final class CaseGuard {
  /// A case never changes while the cluster keeps its name.
  private record Known(String cluster, DigestCases cases) {}

  private final ManifestClient manifest;
  private final ClusterName cluster;
  private volatile Known known = new Known("", DigestCases.NONE);

  CaseGuard(ManifestClient manifest, ClusterName cluster) {
    this.manifest = manifest;
    this.cluster = cluster;
  }

  /// Asks the catalog unless the batch agrees with its last answer.
  ///
  /// @param adds whether the batch adds pairs
  void check(DigestCases batch, boolean adds, Deadline deadline) {
    if (batch.equals(DigestCases.NONE)) {
      return;
    }
    String name = cluster.get();
    Known last = known;
    if (!last.cluster.equals(name) || !last.cases.includes(batch)) {
      long bits = manifest.submit(new Command.MatchCases(batch.bits(), adds), deadline).number();
      known = new Known(name, new DigestCases(bits));
    }
  }
}
