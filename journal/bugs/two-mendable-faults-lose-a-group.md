# Two faults that can each be mended lose a group together

**Found by** an independent test of mending. It is still open.

**How it showed.** Every copy had one bad sector in its tables, and one in an open load that was older than the pins. In two of four rounds no copy was mended.

**Cause.** A copy keeps its drafted tables only if its load is mended too, and lends a load only if its tables are sound. So each waits for the others.

**A fix to try.** Commit the tables by themselves, and then try the runs. The check of drafted tables reads every run, so it must first learn to leave a damaged load out.

**Test.** `UnsharedFilesTest.copiesWhoseTablesAndOldLoadsAreAllDamagedMendEachOther` is expected to fail.
