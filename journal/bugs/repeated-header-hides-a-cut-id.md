# A repeated header turned off the check for a cut ID

**Found by** an independent test of [the fix for cut lists](cut-list-takes-out-a-bystander.md).

**How it showed.** Two joined lists to erase, cut inside the last ID, erased a bystander. In a load that adds, a blank row or a repeated header let a shortened last ID through. A whole file that ended in an unended blank row was refused.

**Cause.** The lengths of IDs were noted before a line was known to be a row. The last fix had passed over blank lines for one of the two checks.

**Fix.** Blank lines and headers are set aside first.

**Cost.** None.

**Tests.** `DamagedFilesTest.lineThatIsNoRowSaysNothingOfTheHouseholdsLengths` and the last case of `removalRefusesAnUnendedIdThatBreaksTheListsLengths`. All three cases fail without the fix.
