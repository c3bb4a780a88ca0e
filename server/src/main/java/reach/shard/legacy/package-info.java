/// Converts the replicas that an earlier release wrote, before a node opens them.
///
/// ## Which copy is kept
///
/// | the first that holds | the copy that is kept |
/// |---|---|
/// | One still has the days that a revert left in a segment, and the others have replaced them. This does not count if every copy has replaced some. | That one. |
/// | The others hide the days of more pairs than they otherwise differ in from one that shows no lost renewals. | That one. |
/// | Two agree but for hidden days, and the third has no further renewals, or only those of one day, as a sweep would give. | The one of the two that hides fewer. |
/// | Otherwise. | The one with the most pairs, then with the fewest that lack a day, then with the latest days. |
///
/// Only the first row proves a copy wrong, and hidden days lose nothing.
///
/// A replica that has days is compared with the other holders' after it is opened and after its
/// group moves, on up to a tenth of a core, or at full speed at format level 7. From level 8 on,
/// two decide alone once the third has been silent for `dead_seconds`.
@NullMarked
package reach.shard.legacy;

import org.jspecify.annotations.NullMarked;
