/// What the protocols take from their machine: time, threads, disk and calls to other nodes.
///
/// - [reach.runtime.Scheduler] and [reach.runtime.Disk] are the parts that a simulation replaces.
/// - [reach.runtime.Loop], [reach.runtime.Workers], [reach.runtime.Coalescer] and
///   [reach.runtime.Retry] are the ways to run work.
/// - [reach.runtime.Hedger] calls one of several nodes, and [reach.runtime.Broadcast] all of them.
/// - [reach.runtime.Timing] has the timeouts, delays and periods that the protocols share.
///
/// Code built on this package blocks only through the scheduler or the catalog, and never while it
/// holds a monitor. A simulation can therefore run it one thread at a time, in an order that a seed
/// decides. Every public class is safe to share between threads.
///
/// ## Hedging
///
/// | request | goes first to | counts as slow after |
/// |---|---|---|
/// | a query | the healthy replica with the least load and latency, but not one that is over 10 ms away while a near one is quick. A target's rounds prefer one replica, for its caches. | three times the median call of its round, or twice the 95th percentile of recent calls. Such hedges may add 10% and 5% to the work. |
/// | writing or reading a block | the next log nodes in a fixed order; for a read, a holder in the reader's failure domain | 120 ms, and 40 ms a megabyte |
/// | a long poll | the first healthy server in a fixed order, or the first near one | its reply is overdue |
/// | a commit or read of the catalog | the last known leader | 100 to 500 ms, and more for a large call |
///
/// While all log nodes are slow, the delay grows with their latency. A node that fails a ping comes
/// last until it answers one, and one that refuses or is outrun is avoided for 0.25 to 8 s.
///
/// Long messages cross a link in pieces, and a small call waits about 0.1 s behind them. The time
/// in which they are crossing counts only against a client's own timeout. A message that is
/// crossing is hedged only to a node whose link is not known to be slow, and of two slow copies one
/// is dropped.
@NullMarked
package reach.runtime;

import org.jspecify.annotations.NullMarked;
