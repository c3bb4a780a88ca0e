/// The rule for plans. [reach.plan.loop.Planner] is the loop, and [reach.plan.loop.Drafter] chooses
/// each of its sketches.
///
/// It stands on `check`, which stands on `screen`, and that on `pick`. None knows those above it.
///
/// ## Thresholds
///
/// Exact greedy takes a pool of up to `sketch_pairs` pairs, or a target whose rows hold half as
/// many, or 4M for up to 500 households. *Noise* is what greedy on half the sample loses on all of
/// it. No segment that a screen saw three deviations too seldom may be able to add 4%, and each
/// further screen has twice the rows. The plan follows greedy instead where that costs less, or
/// would come anyway.
///
/// Spare slots are filled until they leave out under 0.5% of the reach. The `k` largest candidates
/// win if an estimated plan leads them by under 0.5%, but a plan with spare slots whose picks hold
/// over 32M pairs may be up to 0.5% behind them.
///
/// A round's replies hold 7.5M pairs, or one row, past which the read is split by households. A
/// sketch holds 16M pairs of columns, or 6M of rows, or 20M if every row is wanted. The sample then
/// ends at the last page that fits. If that is too small, the picks that it measured well are
/// fixed, which shortens every later column.
///
/// A row that is longer than the cap is left out of a sketch of rows, and what that hides counts as
/// doubt. A screen's cap starts at 16 times the mean row, and grows while it hides over 0.6% of the
/// reach. Columns are never capped, and a giant household always counts in the reach.
@NullMarked
package reach.plan.loop;

import org.jspecify.annotations.NullMarked;
