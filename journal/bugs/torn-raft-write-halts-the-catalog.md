# A power cut in one Raft write halted the catalog

**Found by** an independent test of the core, which gave each disk all but the first page of an unfinished write.

**How it showed.** Every voter called its disk damaged, and only accepting a loss went on, though nothing was lost.

**Cause.** A write counted as torn only if zeros followed the bad entry. Ratis writes into zeros that are already there, so a disk may take the pages in any order.

**Fix.** A bad entry of the open segment with a sector of zeros in it makes the disk suspect, and not damaged. The log is cut there, and a copy is kept in `torn/`.
If most voters have restarted, every node must then answer, and the commit marks decide.

**Not taken.** Calling it torn outright would hide a sector that was zeroed later, under acknowledged entries.

**Cost.** After such a power cut, a dead node holds up the start until it is replaced. That [ended later](../restarts-with-a-node-down.md). `reach check` still reports the segment.

**Test.** `VoterDiskTest.aWriteWhoseLaterPagesAloneReachedTheDiskIsNotTakenForLostEntries`.
