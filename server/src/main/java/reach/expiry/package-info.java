/// Dating pairs, and removing those that are due.
///
/// Every change of a pair or of its day is a record in the log, and names the days that it goes by.
/// So replicas read no clock. Pairs are given the day that most voters' clocks show, and expire by
/// the catalog's date, which follows that day unless it jumps. A gateway's own clock only tells it
/// when to ask the voters again.
///
/// All that is public here may be shared between threads.
@NullMarked
package reach.expiry;

import org.jspecify.annotations.NullMarked;
