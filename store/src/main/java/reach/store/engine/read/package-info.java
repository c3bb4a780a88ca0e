/// Reads a snapshot's pairs, counts and changes from an immutable view, and caches what was read
/// last.
@NullMarked
package reach.store.engine.read;

import org.jspecify.annotations.NullMarked;
