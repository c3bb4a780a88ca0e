# One found ID hid an erasure in the wrong encoding

**Found by** an independent test of the fixes to erasures.

**How it showed.** `erase` of one digest in hex and 100 in Base64, all stored in hex, said `Found 1 of 101` and exited with 0.

**Cause.** `ErasureRoutes.found` looked for the other encoding only if it found nobody, and the command passed once it had found anybody.

**Fix.** Every digest's other encoding is looked up, and the command fails if any has pairs. `--allow-unknown` does not waive that, since those households are known. Erasing the other form ends it.

**Failed try.** Looking just before the erasure failed a list that had both forms of each person, as an independent test showed. The gateway now looks just after, and the command ends by repeating each request that left twins (`anErasureOfBothEncodingsLeavesNone`, `anErasureSucceedsIfTheOtherEncodingIsGoneByItsEnd`).

**Cost.** Up to two more look-ups for each digest, after the erasure is committed.

**Tests.** `ErasuresTest.soDoesAnErasureThatFindsSomebody` and `CommandsTest.soDoesOneThatFindsSomebodyOrAllowsUnknownHouseholds`.
