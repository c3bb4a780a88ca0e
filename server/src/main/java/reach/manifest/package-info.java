/// The catalog's state: block order, placement, sketch specs, tokens, idempotency keys and open
/// loads, as a pure function of its commands.
///
/// - A command may be applied twice, or long after it was sent. Each one either is idempotent or
///   names the state that it was decided on, and is refused once that state has changed.
/// - A block is committed at most once, and never after it has been called garbage.
/// - An idempotency key takes effect at most once while it is remembered, and no batch joins a load
///   that has ended. Both are checked as a block commits.
/// - Time is the catalog's own, and never runs faster than a monotonic clock.
///
/// This package has the commands and the immutable records that voters and other nodes share.
@NullMarked
package reach.manifest;

import org.jspecify.annotations.NullMarked;
