package reach.stream;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Step;

/// The replicas on one node, as the stream reads them. A call about a group of which the node has
/// no whole replica is refused as `UNAVAILABLE`.
public interface LocalReplicas {
  /// Those of a node that only relays.
  LocalReplicas NONE =
      new LocalReplicas() {
        @Override
        public boolean has(int group) {
          return false;
        }

        @Override
        public List<Step> steps(int group, long after, int maxBytes) {
          throw new Refusal(Reason.UNAVAILABLE, "the node holds no replicas");
        }

        @Override
        public CompletableFuture<?> nextChange(int group) {
          return new CompletableFuture<Void>();
        }

        @Override
        public void want(long snapshot) {}
      };

  /// Whether the node has a whole replica of a group.
  boolean has(int group);

  /// As [reach.store.Store#steps].
  List<Step> steps(int group, long after, int maxBytes) throws IOException;

  /// Completes when the replica next applies a snapshot, or is retired.
  CompletableFuture<?> nextChange(int group);

  /// Notes that a snapshot exists.
  void want(long snapshot);
}
