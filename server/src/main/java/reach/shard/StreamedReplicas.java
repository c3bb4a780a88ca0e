package reach.shard;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Skip;
import reach.question.Step;
import reach.runtime.Watermark;
import reach.store.Store;
import reach.stream.LocalReplicas;

/// Gives the stream the steps of this node's replicas.
///
/// @param newest makes the replicas' polls of the log due
record StreamedReplicas(Replicas replicas, Watermark newest) implements LocalReplicas {
  @Override
  public boolean has(int group) {
    return replicas.find(group).filter(Replica::mayAnswer).isPresent();
  }

  @Override
  public List<Step> steps(int group, long after, int maxBytes) throws IOException {
    return replicas.requireSound(group).store().use(store -> steps(store, after, maxBytes));
  }

  private static List<Step> steps(Store store, long after, int maxBytes) {
    long behind = store.applied() - after;
    if (behind >= Skip.SHORTEST) {
      throw new Refusal(
          Reason.SNAPSHOT_EXPIRED, "the log has skipped numbers since snapshot " + after);
    }
    return behind > 0 ? store.steps(after, maxBytes) : List.of();
  }

  @Override
  public CompletableFuture<?> nextChange(int group) {
    return replicas.requireSound(group).nextChange();
  }

  @Override
  public void want(long snapshot) {
    newest.raise(snapshot);
  }
}
