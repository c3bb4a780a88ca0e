/// Finds the segments that are [like a seed][reach.api.Likeness], for a search or as a plan's pool.
///
/// The seed's rows name every segment that holds any of its households, so they are read once and
/// counted here. The planner then gets an ordinary pool. The rules of [reach.plan] hold.
///
/// In a sampled seed a segment needs 20 sampled households, which may raise the least overlap.
@NullMarked
package reach.plan.like;

import org.jspecify.annotations.NullMarked;
