/// Calls between nodes, over mutual TLS. Every class is safe to share between threads.
@NullMarked
package reach.rpc;

import org.jspecify.annotations.NullMarked;
