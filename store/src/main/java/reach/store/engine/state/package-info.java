/// What a store holds at one moment, on disk and in memory, as immutable values that [Views]
/// replaces whole.
@NullMarked
package reach.store.engine.state;

import org.jspecify.annotations.NullMarked;
