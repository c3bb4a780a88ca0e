/// Tests a finished plan against the largest segments and against exact greedy, and says what is
/// proved of it. Every plan leaves by [reach.plan.check.Exit], and [reach.plan.check.Guard] has the
/// checks of one without prices.
///
/// A plan is bounded if its dual bound is within 1.5% of it, or within what its count, chance and
/// its doubt leave of the 5%. That bound covers only its list, and so proves nothing. Any other
/// plan follows greedy, if that fits [reach.plan.check.Allowance], and is searched if not.
///
/// The quality floor is the least that the picks reach, over the lowest of three ceilings: the sum
/// of the `k` largest sizes, the target's size, and what some of the plan's steps cover plus the
/// `k` largest gains after them. So `compare`, which counts the target, can raise it. A plan is
/// proved if it has 95% of that ceiling, or of what exact greedy is known to reach at most. A
/// sampled ceiling has room for 6.7 standard deviations, and a sampled reach for 5.2.
///
/// A race lists up to 200,000 candidates, and fetches up to 16M pairs at a time. It holds up to 170
/// MiB at the gateway, and about 50 MB on a shard, where proofs take turns on one thread.
@NullMarked
package reach.plan.check;

import org.jspecify.annotations.NullMarked;
