# A failed sync of the Raft log was forgotten

**Found by** an independent test of the core, on a thin disk whose pool was full for a moment.

**How it showed.** The voter started over and acknowledged twenty more batches. After a clean reboot its log was damaged before all of them.

**Cause.** Linux marks a page clean when its write fails. The disk check read the entry from the page cache, its sync wrote nothing, and later entries went after the hole.

**Fix.** At every start the check writes what it keeps of the last segment to a new file.

**Also checked.** The name log is cut to the checkpoint's count at a start and written again. Checkpoints are new files, and a commit mark is written whole each time.

**Cost.** Up to 8 MiB of writing at a voter's start.

**Test.** `VoterDiskTest.theOpenSegmentIsWrittenAgainAtEveryStart`. It tests the cause, since a failing disk needs root.
