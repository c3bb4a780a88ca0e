package reach.node;

import java.time.Duration;
import reach.runtime.Loop;
import reach.store.query.KernelWarmUp;

/// Paces a shard node's [KernelWarmUp]. The JVM drops a method from its compilers' queue once it has
/// not been called for 50 ms, so the rounds go on for longer than that queue lasts.
final class KernelRounds implements Loop.Step {
  private static final int ROUNDS = 3_000;
  private static final Duration REST = Duration.ofMillis(3);

  private final KernelWarmUp kernels = new KernelWarmUp();
  private int rounds;

  @Override
  public Duration run() {
    if (rounds == ROUNDS || Boolean.getBoolean("cold")) {
      return Duration.ofDays(1);
    }
    rounds++;
    kernels.round();
    return REST;
  }
}
