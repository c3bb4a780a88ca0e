/// Tests a finished plan against the largest segments and against exact greedy, and says what is
/// proved of it. [reach.plan.check.Guard] has the challenge and the race.
@NullMarked
package reach.plan.check;

import org.jspecify.annotations.NullMarked;
