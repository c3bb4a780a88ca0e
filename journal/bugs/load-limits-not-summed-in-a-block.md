# Batches in one block took a load past its limit

**Found by** an independent test of loads, as a lead, and shown on the catalog's state machine.

**How it showed.** Two batches that shared a block were both acknowledged, though together they named over 500,000 segments. The load could then never commit. The limit for all open loads was passed in the same way.

**Cause.** Each was judged against the load as it was before the block.

**Fix.** A block's batches are staged, as they are judged, in a copy of their loads. Commands of earlier releases replay as they were first judged.

**Cost.** A batch that passes a limit together with others of its block is now refused. The catalog does more work for a block with staged batches, since it stages them in a copy too. That was not measured.

**Test.** `RequestsTest.batchesThatShareABlockCountTogetherTowardsTheirLoadsLimit`.
