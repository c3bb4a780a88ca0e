/// Plans within a budget, on the sketches of [reach.plan.pick].
///
/// A household has a *worth*: the price at which it is only just worth buying. A segment's *score*
/// is its gain less its added cost over that worth. [reach.plan.budget.WorthSearch] finds the worth
/// at which greedy by score spends the budget, and [reach.plan.budget.BudgetPlanner] chooses the
/// sketches. Every plan then leaves through [reach.plan.budget.PricedChecks], which bounds, makes
/// or follows each of the yardstick's runs.
///
/// Prices and costs are in the units of [reach.plan.Tariff]. For one thread.
@NullMarked
package reach.plan.budget;

import org.jspecify.annotations.NullMarked;
