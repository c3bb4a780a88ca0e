package reach.stream;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.question.Step;
import reach.runtime.Signal;

/// A node's replicas, for tests that make their own steps.
///
/// @param changed fired by the test whenever there may be more steps
public record FakeReplicas(Steps source, Signal changed) implements LocalReplicas {
  @FunctionalInterface
  public interface Steps {
    List<Step> of(int group, long after, int maxBytes);
  }

  /// So every relay polls for its groups.
  @Override
  public boolean has(int group) {
    return false;
  }

  @Override
  public List<Step> steps(int group, long after, int maxBytes) {
    return source.of(group, after, maxBytes);
  }

  @Override
  public CompletableFuture<?> nextChange(int group) {
    return changed.next();
  }

  @Override
  public void want(long snapshot) {}
}
