/// One running node: reads its folder, wires its roles together and reports its health.
///
/// - At most one process uses a data folder.
/// - Nodes start in any order. Each role waits in the background for the peers that it needs.
/// - An error that no thread handles ends the process, since a dead node is safer than a sick one.
///
/// A node is started and closed by one thread.
///
/// A second copy of a node's folder stops within a few seconds, once a founder finds the first at
/// its address. A voter whose certificate expires exits with 70, and so does any expired node once
/// it finds a valid certificate. A node whose release lacks the cluster's format level is treated
/// as down. A pod's heap is half of its memory limit for a shard node, 7/16 for another gateway,
/// and a quarter for the others.
@NullMarked
package reach.node;

import org.jspecify.annotations.NullMarked;
