/// Writes a store's files by flushing and merging, and commits them through [Committer], one index
/// at a time.
@NullMarked
package reach.store.engine.write;

import org.jspecify.annotations.NullMarked;
