/// Turns a block's changes into the next snapshot, one snapshot at a time.
@NullMarked
package reach.store.engine.apply;

import org.jspecify.annotations.NullMarked;
