/// Keeps the voters' work from growing with the cluster. In a large one, nodes reach the catalog
/// through a few log nodes, the [reach.runtime.Deputies], which combine their calls.
///
/// - A deputy stores nothing and decides nothing. Whatever it answers comes from a call to the
///   catalog that began after the request arrived, or is a committed entry of the name log.
/// - Any deputy can serve any node, and a node whose deputies all fail asks the voters itself.
///
/// Every class is safe to share between threads. Each kind of call has one thread on a deputy.
///
/// ## Failures
///
/// | failure | what happens |
/// |---|---|
/// | A deputy is dead or slow. | A node asks its next one after 0.3 s. For names it waits 0.8 to 8 s, or 2 s if the deputy stops answering pings. |
/// | All three of a node's deputies fail. | It asks the voters itself: after 3 s if the deputies are silent, and otherwise 20 s. It waits ten times as long if the catalog has not answered it since it started. |
/// | Two deputies bring the leader no answer from a node. | The leader calls the node itself. |
///
/// Deputies are taken across failure domains from the log nodes that do not vote, and each node
/// uses three. A founding deputy still serves when it is drained. A cluster that grows gets more,
/// and replaces any of those that is drained. They add about 30 ms at 1,000 nodes: see
/// journal/catalog-load.md.
@NullMarked
package reach.deputy;

import org.jspecify.annotations.NullMarked;
