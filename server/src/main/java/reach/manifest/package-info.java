/// The catalog's state: block order, placement, sketch specs, tokens, idempotency keys and open
/// loads, as a pure function of its commands.
///
/// - A command may be applied twice, or long after it was sent. Each one either is idempotent or
///   names the state that it was decided on, and is refused once that state has changed.
/// - A block is committed at most once, and never after it has been called garbage.
/// - An idempotency key takes effect at most once while it is remembered, and no batch joins a load
///   that has ended. Both are checked as a block commits.
/// - Time is the catalog's own, and never runs faster than a monotonic clock.
///
/// This package has the commands and the immutable records that voters and other nodes share.
///
/// ## Words
///
/// | word | meaning |
/// |---|---|
/// | view | The members, placements and tokens, which every node caches. |
/// | bulletin | What the leader tells a node with each heartbeat. |
/// | boot number | The number under which a node claims to hold data. It gets a new one at each start. |
/// | epoch | A count of boots and changes of placement. A truncation or move that was decided in an earlier one is refused. |
/// | slot | A snapshot's number, with the era that committed it. |
/// | lineage | The last committed entry of each era, which tells whether an entry is still in the catalog. |
/// | origin | A snapshot at which a cluster is empty: 0, or the one from which a restore starts. |
/// | skip | The log's move to a random later number, so that none names two sets of data. |
/// | horizon | The oldest snapshot that can still be pinned. |
/// | set | All the groups of one count. Regrouping builds a second on the same log, and a round goes to a set that has its snapshot. |
///
/// A token's expiry is checked again at each change, by the middle one of the voters' clocks.
@NullMarked
package reach.manifest;

import org.jspecify.annotations.NullMarked;
