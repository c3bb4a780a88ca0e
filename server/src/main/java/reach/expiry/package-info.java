/// Dating pairs, and removing those that are due.
///
/// Every change of a pair or of its day is a record in the log, and names the days that it goes by.
/// So replicas read no clock. Pairs are given the day that most voters' clocks show, and expire by
/// the catalog's date, which follows that day unless it jumps. A gateway's own clock only tells it
/// when to ask the voters again.
///
/// All that is public here may be shared between threads.
///
/// A rule that gets fewer days removes what is due in its own snapshot, or by a sweep if that
/// exceeds one deletion. A row that a load's commit drops still has its segment replaced, and does
/// not count against shrinking. If a sweeping gateway stops, another goes on within seconds.
/// Segments whose due pairs do not fit the disks come last, and from format level 9 are split by
/// households. The lag also grows while a gateway cannot read the catalog, or its own clock is on a
/// later day.
@NullMarked
package reach.expiry;

import org.jspecify.annotations.NullMarked;
