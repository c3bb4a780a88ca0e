package reach.gateway;

import reach.base.Deadline;
import reach.base.DigestCases;
import reach.manifest.ChangeRequest;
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

  /// Refuses a batch in another case than the cluster's, and settles nothing.
  void check(DigestCases batch, Deadline deadline) {
    if (!isKnown(batch)) {
      match(batch, false, deadline);
    }
  }

  /// Gives the cluster any case that it lacks, unless the catalog would refuse the request. It
  /// comes before the commit, so that of two first batches in different cases only one is saved.
  void settle(DigestCases batch, ChangeRequest request, Deadline deadline) {
    if (request.bringsHouseholds() && !isKnown(batch)) {
      var _ = manifest.judge(request, deadline);
      match(batch, true, deadline);
    }
  }

  private boolean isKnown(DigestCases batch) {
    Known last = known;
    return batch.equals(DigestCases.NONE)
        || (last.cluster.equals(cluster.get()) && last.cases.includes(batch));
  }

  private void match(DigestCases batch, boolean adds, Deadline deadline) {
    String name = cluster.get();
    long bits = manifest.submit(new Command.MatchCases(batch.bits(), adds), deadline).number();
    known = new Known(name, new DigestCases(bits));
  }
}
