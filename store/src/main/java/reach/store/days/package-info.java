/// The days of pairs that expire, as sorted records, and how those are merged and packed. Records
/// never change once they are shared. A source or a merge is for one thread.
///
/// Days are in a third tree, in the order of lists, which questions never read. No day is ever
/// looked up: a record raises its pair's day, and merges keep the greatest. One *header* record can
/// set or clear the day of all a segment's pairs, so a new rule or a deletion is cheap. A revert's
/// header sets a day that is long past, and its load then raises each pair's. A generation's days
/// stay in a run of their own until no earlier snapshot can be pinned. A sweep reads lists beside
/// their days, and removes what is due as a deletion would.
@NullMarked
package reach.store.days;

import org.jspecify.annotations.NullMarked;
