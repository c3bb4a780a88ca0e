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

  /// Refuses a batch in another case than the cluster's, before its segments use up names. The
  /// catalog has the last word as the batch commits.
  void check(DigestCases batch, Deadline deadline) {
    if (!isKnown(batch)) {
      String name = cluster.get();
      long bits = manifest.submit(new Command.MatchCases(batch.bits(), false), deadline).number();
      known = new Known(name, new DigestCases(bits));
    }
  }

  private boolean isKnown(DigestCases batch) {
    Known last = known;
    return batch.equals(DigestCases.NONE)
        || (last.cluster.equals(cluster.get()) && last.cases.includes(batch));
  }
}
