/// Turns a request into rounds of questions for the shards, and their replies into an answer.
///
/// Counts and searches are here, with what all queries share. Plans are made in [reach.plan.loop],
/// and [Source] is all that they read.
///
/// Free of I/O and clocks. Every choice here follows from the snapshot's pairs, the spec and the
/// request, never from sharding, batching or segment numbers. An instance serves one request on one
/// thread.
@NullMarked
package reach.plan;

import org.jspecify.annotations.NullMarked;
