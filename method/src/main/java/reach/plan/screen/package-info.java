/// Weighs what a draft may have lost, and looks through the pool for the segments that may beat it.
///
/// All of it is estimate. Nothing here may feed a claim of [reach.plan.check.Proof].
@NullMarked
package reach.plan.screen;

import org.jspecify.annotations.NullMarked;
