/// The only consensus: a replicated state machine and the name log, on Ratis behind a start-up
/// gate.
@NullMarked
package reach.catalog;

import org.jspecify.annotations.NullMarked;
