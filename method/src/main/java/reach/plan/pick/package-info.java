/// Draws sketches and runs greedy on them.
///
/// Every sketch stands alone: its households have numbers that hold for it only, and follow the
/// groups' layout. So nothing here may depend on their order.
@NullMarked
package reach.plan.pick;

import org.jspecify.annotations.NullMarked;
