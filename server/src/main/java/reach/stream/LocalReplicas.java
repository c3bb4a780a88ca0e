package reach.stream;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.question.Step;

/// The replicas on one node, as the stream reads them. A call about a group of which the node has
/// no whole replica is refused as `UNAVAILABLE`.
public interface LocalReplicas {
  /// As [reach.store.Store#steps].
  List<Step> steps(int group, long after, int maxBytes) throws IOException;

  /// Completes when the replica next applies a snapshot, or is retired.
  CompletableFuture<?> nextChange(int group);

  /// Notes that a snapshot exists.
  void want(long snapshot);
}
