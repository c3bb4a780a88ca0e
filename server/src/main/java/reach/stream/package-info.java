/// The stream of net changes from the shard groups to the solvers, with a step for each snapshot.
///
/// Readers pull with long polls and keep their own cursors, so any replica can serve any reader. A
/// snapshot is passed on only with every group's step, and only directly after the one before it.
/// Time and threads come from the scheduler, so all of this runs in the simulation.
///
/// A poll is held for at most 2 s, and its reply carries everything that is ready. Silence may only
/// mean that nothing was committed, so a reply is *due* only once the reader has learned of a later
/// snapshot. The poll is hedged 100 to 300 ms after that, or up to 1.5 s while all servers are
/// slow. One that is not due is hedged after 3.5 s.
///
/// A relay is a shard node that holds no replica, or else a replica of one of its section's groups.
/// It makes each step once and caches it for about a dozen solvers, and further solvers take other
/// relays.
@NullMarked
package reach.stream;

import org.jspecify.annotations.NullMarked;
