package reach.plan;

import java.util.function.LongConsumer;
import reach.question.Audience;

/// Data that a node holds of a query's snapshot, which spares rounds and changes no answer.
@FunctionalInterface
public interface SourceCache {
  SourceCache NONE = (shards, _) -> shards;

  /// A source that gives what is held, and reads the rest from `shards`.
  Source before(Source shards, Scope scope);

  /// What a query will read.
  ///
  /// @param target every read is of this audience, or of it [Audience#without] some segments
  /// @param households a guess at the target's size
  /// @param worthKeeping whether later queries are likely to read the same
  /// @param groups how many a round calls
  /// @param pageWeight see [Budgets#pageWeight]
  /// @param reserve is told a page's bytes before it is made, and may throw to end the query
  record Scope(
      Audience target,
      double households,
      boolean worthKeeping,
      int groups,
      int pageWeight,
      LongConsumer reserve) {}
}
