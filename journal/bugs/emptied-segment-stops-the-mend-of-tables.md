# Tables were never mended if a segment had gained pairs and lost them since they were saved

**Found by** an independent test that damaged replicas at random.

**How it showed.** 100 rows were loaded and deleted, and then each copy had one bit of its tables flipped. Every mend ended in `ArrayIndexOutOfBoundsException`, and counts got 503 for good.

**Cause.** The saved sizes are worked out from the runs, by undoing the later logs. That went oldest first, so a size passed below zero, which its two bytes read as the place of a large one.

**Fix.** All removals are undone before any addition. A size also stays at zero if damaged runs lack the pair, and the checksum or the scrub then refuses the result.

**Cost.** A mend reads those logs once more.

**Test.** `VotedTablesTest.aSegmentHasComeAndGoneSinceTheTablesWereSaved`.
