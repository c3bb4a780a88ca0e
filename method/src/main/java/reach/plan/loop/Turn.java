package reach.plan.loop;

import reach.plan.pick.Draft;
import reach.plan.screen.Field;

/// Greedy's draft on a sketch, and how that sketch's segments were chosen.
record Turn(Draft draft, Field field) {}
