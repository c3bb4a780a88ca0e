package reach.bench.workload;

import reach.api.PlanRequest;

/// One numbered question of a [Workload].
public record Question(long number, QueryClass kind, PlanRequest request) {
  /// Names it in a message.
  public String label() {
    return "question %d (%s)".formatted(number, kind.label());
  }
}
