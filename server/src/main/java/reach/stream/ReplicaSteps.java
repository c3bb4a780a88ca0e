package reach.stream;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.question.Step;

/// One group's steps, from its replica on this node.
final class ReplicaSteps implements StepSource {
  private final LocalReplicas replicas;
  private final int group;
  private final Shares shares;
  private final Runnable onReady;
  private long after;
  private CompletableFuture<?> watched = CompletableFuture.completedFuture(null);

  ReplicaSteps(LocalReplicas replicas, StepRequest from, Shares shares, Runnable onReady) {
    this.replicas = replicas;
    this.shares = shares;
    this.onReady = onReady;
    group = from.section().first();
    after = from.after();
  }

  @Override
  public List<Step> take() throws IOException {
    if (watched.isDone()) {
      watched = replicas.nextChange(group);
      var _ = watched.thenRun(onReady);
    }
    List<Step> steps = new ArrayList<>();
    for (long bytes = 0; bytes < shares.replyBytes(); ) {
      List<Step> more = replicas.steps(group, after, shares.replyBytes());
      if (more.isEmpty()) {
        break;
      }
      steps.addAll(more);
      after = more.getLast().snapshot();
      bytes += more.stream().mapToLong(Step::bytes).sum();
    }
    return steps;
  }

  @Override
  public void want(long snapshot) {
    replicas.want(snapshot);
  }

  @Override
  public void close() {}
}
