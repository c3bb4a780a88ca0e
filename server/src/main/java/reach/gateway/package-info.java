/// The HTTP interface: checks tokens and input, admits requests by memory, and turns batches into
/// blocks. A batch changes nothing, not even the name log, until all of it has been read and
/// checked.
///
/// Each request has a virtual thread, and waits on it in one of the [reach.gateway.http.Queues].
/// Long bodies are parsed on platform threads, so parsing never holds up the virtual threads that
/// answer other nodes.
@NullMarked
package reach.gateway;

import org.jspecify.annotations.NullMarked;
