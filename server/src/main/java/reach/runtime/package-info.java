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
@NullMarked
package reach.runtime;

import org.jspecify.annotations.NullMarked;
