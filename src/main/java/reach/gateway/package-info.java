/// The HTTP interface: checks tokens and input, admits requests by memory, and turns batches into
/// blocks. A batch changes nothing, not even the name log, until all of it has been read and
/// checked.
///
/// Each request runs on a platform thread of its own, so parsing never holds up the virtual threads
/// that answer other nodes. Every request with a token passes through a [reach.gateway.Lane], which
/// bounds those threads.
@NullMarked
package reach.gateway;

import org.jspecify.annotations.NullMarked;
