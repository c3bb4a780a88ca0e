/// Makes a closed, damaged store whole again from its own files and those of other damaged copies.
@NullMarked
package reach.store.engine.mend;

import org.jspecify.annotations.NullMarked;
