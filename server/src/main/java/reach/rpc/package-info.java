/// Calls between nodes, over mutual TLS.
///
/// - Every call ends by its deadline, with a reply or a refusal.
/// - A small call waits about a tenth of a second behind long messages, however slow the link.
/// - Nothing is read from a peer before it has shown a certificate of this cluster.
/// - Calls in progress and the bytes that they hold are bounded. Past a bound, a call is refused as
///   `OVERLOADED`.
///
/// Every public class is safe to share between threads. A link and its outbox belong to one event
/// loop.
@NullMarked
package reach.rpc;

import org.jspecify.annotations.NullMarked;
