/// What the replication protocols take from their machine: time, threads, disk and calls to peers.
///
/// Code built on this package blocks only through [reach.host.Scheduler] or the catalog, and never
/// while it holds a monitor. A simulation can therefore run it one thread at a time, in an order
/// that a seed decides. Every class is safe to share between threads.
@NullMarked
package reach.host;

import org.jspecify.annotations.NullMarked;
