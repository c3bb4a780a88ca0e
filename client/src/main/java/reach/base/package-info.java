/// Refusals, checks, deadlines, JSON and the rules for IDs, which every other package shares. It
/// depends on none of them.
@NullMarked
package reach.base;

import org.jspecify.annotations.NullMarked;
