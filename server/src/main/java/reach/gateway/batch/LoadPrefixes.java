package reach.gateway.batch;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.gateway.change.ChangeIds;
import reach.gateway.http.ClusterName;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.Command;
import reach.manifest.LoadContents;
import reach.manifest.client.ManifestClient;

/// The prefixes of the loads that this gateway has had batches for. A load's never changes, so the
/// catalog is asked once.
final class LoadPrefixes {
  private static final int REMEMBERED_LOADS = 10_000;

  private final ManifestClient manifest;
  private final ClusterName cluster;
  private final Cache<String, String> known =
      Caffeine.newBuilder().maximumSize(REMEMBERED_LOADS).build();

  LoadPrefixes(ManifestClient manifest, ClusterName cluster) {
    this.manifest = manifest;
    this.cluster = cluster;
  }

  /// What each of a load's segments must start with. It is empty if any segment will do.
  String of(long load, Deadline deadline) {
    String id = ChangeIds.ofLoads(cluster).idOf(load);
    String prefix = known.getIfPresent(id);
    if (prefix != null) {
      return prefix;
    }
    LoadContents contents = contentsOf(load, deadline);
    if (contents == null) {
      // The load is not open. The catalog will refuse the batch, or find that it is a retry.
      return "";
    }
    prefix = requireNonNullElse(contents.prefix(), "");
    known.put(id, prefix);
    return prefix;
  }

  /// What a load holds so far, or null if it is not open.
  @Nullable LoadContents contentsOf(long load, Deadline deadline) {
    var ending = new ChangeRequest(null, new CloseLoad(load, Fate.ABANDONED));
    return manifest.submit(new Command.Judge(ending), deadline).load();
  }
}
