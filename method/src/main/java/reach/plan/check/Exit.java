package reach.plan.check;

import reach.plan.Context;

/// How a finished plan left its checks, with prices or without. [#take] is the only way out, so no
/// sign can excuse a plan from both following and the search.
///
/// @param <P> the kind of plan
public sealed interface Exit<P> {
  P plan();

  /// A bound leaves greedy no room to be 5% ahead.
  record Bounded<P>(P plan) implements Exit<P> {}

  /// Greedy was followed until the 95% was shown.
  record Followed<P>(P plan) implements Exit<P> {}

  /// Following would pass its [Allowance].
  record TooDear<P>(P plan) implements Exit<P> {}

  /// The three checks of one plan.
  interface Checks<P> {
    boolean isBounded(P plan);

    /// [Followed], or [TooDear] if the allowance refused some work. Either has the best plan seen.
    Exit<P> follow(P plan, Allowance allowance);

    /// Stands in for following. Returns the plan or a better one.
    P search(P plan);
  }

  static <P> Exit<P> take(Context context, P plan, Checks<P> checks) {
    if (checks.isBounded(plan)) {
      return new Bounded<>(plan);
    }
    Exit<P> exit = checks.follow(plan, new Allowance(context));
    return exit instanceof TooDear<P>(P best) ? new TooDear<>(checks.search(best)) : exit;
  }
}
