# A group was lost when every copy had damage in both its tables and an old load

**Found by** an independent test of mending.

**How it showed.** Two stores each had a zeroed sector in their tables and in an open load. Each was refused with `nothing else has what it held`.

**Cause.** There were two. A copy lends loads and days only with sound tables, and threw its mended tables away if it could not borrow a load.
And a draft of the tables took all of a lender's households in a lost bucket, even those of snapshots that the taker had yet to apply.

**Fix.** Mended tables are committed as soon as the lists and rows confirm them. A second draft ends each lost bucket with the last household that has a live or staged pair.

**Failed try.** With only the first cause fixed, the test still failed. It also asked the copy that is ahead to borrow from one that may lack a batch, which must stay refused. It now asks the other.

**Cost.** Up to 30 guesses for each lender and frame, where there were 15. A draft also reads the open loads.

**Test.** `UnsharedFilesTest.copiesWhoseTablesAndOldLoadsAreAllDamagedMendEachOther`.
