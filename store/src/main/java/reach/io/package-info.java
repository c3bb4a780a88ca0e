/// Plumbing for files, streams and memory: durable writes, advice on mapped memory, strict gzip,
/// and how much of the heap there is to share.
@NullMarked
package reach.io;

import org.jspecify.annotations.NullMarked;
