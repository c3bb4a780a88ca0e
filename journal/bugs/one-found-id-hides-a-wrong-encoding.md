# One found ID hides an erasure in the wrong encoding

This is open.

**Found by** an independent test of the fixes to erasures.

**How it shows.** `erase` of one digest in hex and 100 in Base64, all stored in hex, says `Found 1 of 101` and exits with 0.

**Cause.** `ErasureRoutes.found` looks for the other encoding only if it finds nobody.

**The fix to try.** Look up the twin of every ID that was not found. The figure that a replay keeps must then hold all three counts.

**Test.** `ErasuresTest.soDoesAnErasureThatFindsSomebody`, expected to fail.
