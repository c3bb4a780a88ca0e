/// The rule for plans. [reach.plan.loop.Planner] is the loop, and [reach.plan.loop.Drafter] chooses
/// each of its sketches.
///
/// It stands on `check`, which stands on `screen`, and that on `pick`. None knows those above it.
@NullMarked
package reach.plan.loop;

import org.jspecify.annotations.NullMarked;
