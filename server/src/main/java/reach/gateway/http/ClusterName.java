package reach.gateway.http;

import java.util.Optional;
import java.util.function.Supplier;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.client.ManifestClient;

/// The name that answers give their cluster, which changes whenever snapshot numbers may be used
/// again.
///
/// @param history empty until a node with a blank disk has heard from the catalog
public record ClusterName(Supplier<Optional<String>> history, ManifestClient manifest) {
  /// The name as of this node's last call to the catalog, which every answer has just made.
  public String get() {
    String id =
        history
            .get()
            .orElseThrow(
                () -> new Refusal(Reason.UNAVAILABLE, "this node has not joined its cluster yet"));
    return manifest.layout().view().clusterName(id);
  }

  /// Whether this is the cluster's name now.
  public boolean is(String name, Deadline deadline) {
    manifest.head(deadline);
    return name.equals(get());
  }

  /// Refuses a request that names another cluster.
  public void check(When when, Deadline deadline) {
    String named = when.cluster();
    if (named != null && !is(named, deadline)) {
      throw new Refusal(
          Reason.SNAPSHOT_EXPIRED,
          "the request is for cluster %s, but this is %s: another cluster, or one that has since been rebuilt or has accepted a loss"
              .formatted(Limits.quoted(named), Limits.quoted(get())));
    }
  }
}
