/// Dating pairs, and removing those that are due.
///
/// Every change of a pair or of its day is a record in the log, and names the days that it goes by.
/// So replicas read no clock. The only date is the catalog's, which is the one that most voters'
/// clocks show. A gateway's own clock only tells it when to ask them again.
///
/// All that is public here may be shared between threads.
@NullMarked
package reach.expiry;

import org.jspecify.annotations.NullMarked;
