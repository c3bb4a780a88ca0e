package reach.api;

import org.jspecify.annotations.Nullable;

/// Which snapshot to answer on, and how long to wait for the answer.
public record When(@Nullable Long snapshot, @Nullable Long minSnapshot, int timeoutMs) {
  public static final When NOW = new When(null, null, 30_000);
}
