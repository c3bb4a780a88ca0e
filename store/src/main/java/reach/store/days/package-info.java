/// The days of pairs that expire, as sorted records, and how those are merged and packed. Records
/// never change once they are shared. A source or a merge is for one thread.
@NullMarked
package reach.store.days;

import org.jspecify.annotations.NullMarked;
