package reach.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reach.rpc.Refusals;

/// Splits a job into parts that mostly wait for other nodes.
public final class Parallel {
  private Parallel() {}

  /// Each item's result, in order. It waits for every part, and then throws the first failure.
  ///
  /// @param onFailure should make the other parts stop
  public static <T, R> List<R> map(List<T> items, Function<T, R> part, Runnable onFailure) {
    var first = new CompletableFuture<Throwable>();
    List<CompletableFuture<R>> parts =
        items.stream()
            .map(
                item ->
                    CompletableFuture.supplyAsync(
                            () -> part.apply(item), Thread::startVirtualThread)
                        .whenComplete(
                            (_, failure) -> {
                              if (failure != null && first.complete(failure)) {
                                onFailure.run();
                              }
                            }))
            .toList();
    parts.forEach(each -> each.handle((_, _) -> true).join());
    if (first.isDone()) {
      throw Refusals.of(first.resultNow());
    }
    return parts.stream().map(CompletableFuture::resultNow).toList();
  }
}
