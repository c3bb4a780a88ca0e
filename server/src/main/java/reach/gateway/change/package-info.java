/// What the routes that change data share: idempotency keys, fences, and the room that a change
/// needs.
@NullMarked
package reach.gateway.change;

import org.jspecify.annotations.NullMarked;
