package reach.gateway.change;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Caller;
import reach.gateway.http.ClusterName;
import reach.gateway.http.Exchange;
import reach.gateway.http.Limits;

/// The IDs of one kind of change, such as `load-c0215fe0aa82c9d0-815`. The number is the change's
/// snapshot, which means something only beside the cluster's name.
///
/// @param lost the reason for refusing an ID of another cluster or history
public record ChangeIds(String kind, Reason lost, ClusterName cluster) {
  private static final Pattern FORM = Pattern.compile("([a-z]+)-(.+)-([1-9][0-9]{0,17})");

  public static ChangeIds ofLoads(ClusterName cluster) {
    return new ChangeIds("load", Reason.LOAD_EXPIRED, cluster);
  }

  public static ChangeIds ofErasures(ClusterName cluster) {
    return new ChangeIds("erasure", Reason.SNAPSHOT_EXPIRED, cluster);
  }

  public String idOf(long snapshot) {
    return kind + "-" + cluster.get() + "-" + snapshot;
  }

  /// The snapshot of a change whose ID was [signed][reach.gateway.http.Signer] for its maker. A
  /// team may name only its own.
  public long ownSnapshotOf(String signedId, Exchange exchange) {
    String id = signedId.split("\\.", 2)[0];
    Caller caller = exchange.caller();
    if (FORM.matcher(id).matches() && caller.isTeam() && !caller.owner().hasSigned(id, signedId)) {
      throw new Refusal(Reason.FORBIDDEN, "this token did not begin that " + kind);
    }
    return snapshotOf(id, exchange.deadline());
  }

  public long snapshotOf(String id, Deadline deadline) {
    Matcher parts = FORM.matcher(id);
    if (!parts.matches() || !parts.group(1).equals(kind)) {
      throw notFound(id);
    }
    if (!cluster.is(parts.group(2), deadline)) {
      throw new Refusal(
          lost,
          "the %s is of another cluster, or of this one before it was rebuilt or accepted a loss; send it again"
              .formatted(kind));
    }
    return Long.parseLong(parts.group(3));
  }

  public Refusal notFound(String id) {
    return new Refusal(Reason.NOT_FOUND, "there is no " + kind + " " + Limits.quoted(id));
  }
}
