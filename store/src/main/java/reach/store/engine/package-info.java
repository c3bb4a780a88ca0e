/// [LsmStore], which joins the work of the packages below it, and recovers, trims and checks a
/// store.
///
/// - Readers work on an immutable [reach.store.engine.state.View], and never wait for a disk write.
/// - One thread at a time applies, and it writes nothing to disk.
/// - Replacing the [reach.store.engine.state.Index] is the only commit point.
@NullMarked
package reach.store.engine;

import org.jspecify.annotations.NullMarked;
