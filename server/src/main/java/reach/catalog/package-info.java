/// The cluster's only consensus: one Raft group that replicates a [reach.catalog.StateMachine] and the name log. This package has what any node needs to use it: the interface, the client and the messages.
///
///     voter             runs one voter, and answers its clients
///     ratis             adapts Apache Ratis, which no other package imports
///     storage           the checkpoint and the name log
///     recovery          when a voter that has restarted may take part again
///     recovery.history  keeps the other nodes from mixing with a catalog that lost commits
///
/// Raft is described by Diego Ongaro in "Consensus: Bridging Theory and Practice" (2014), which comments here call the Raft thesis. [reach.catalog.CatalogClient] is safe to share between threads, and the records are immutable.
///
/// Under load, in a cluster without deputies, the leader lets large blocks wait up to 70 ms for
/// each other. Small batches never wait, nor does a producer that sends one batch at a time. The
/// leader answers a read from memory once a majority of the voters, counting only those that have
/// caught up, confirm its term. If too few do, the read goes through the log.
///
/// Commands that wait at the leader are committed as one Raft entry. A command may have 3 MiB, and
/// an entry of the name log 1 MiB. Reads are linearizable without being logged (Raft thesis, 6.4).
/// The election timeout is 400 to 600 ms, and a checkpoint is written about every 1,000 entries.
///
/// A voter is *slow* if its synced writes or round trips keep taking over three times another
/// voter's, plus 100 ms, or if it is cut off from nodes that another reaches. A slow leader's
/// successor is slower to step down: see journal/slow-leaders.md. A node that is cut off from the
/// leader alone works through the other voters, unless it is a voter itself. A gateway whose voters
/// have waited 10 s for a named node refuses at once.
@NullMarked
package reach.catalog;

import org.jspecify.annotations.NullMarked;
