# A drain could lose a batch that was about to be committed

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway paused between writing a block and committing it. The block's three log nodes were drained and retired meanwhile. The batch got 200, and no plan was answered again.

**Cause.** A node is drained when no committed block names it, and the catalog went on accepting blocks that did.

**Fix.** The catalog rejects a block that names a draining node. The rejection is for good, so a late copy of the commit cannot succeed after an `undrain`. Its outcome brings the gateway the new
layout, and the writer puts the same changes into another block.

The rule would change how an old log replays, and drop a snapshot that was acknowledged. So commands carry a number for their rules, and those of earlier releases, which have none, are judged as they were.

**Failed try.** The first fix asked only whether a holder was draining at the commit. An independent test of it drained, emptied and undrained all three holders while the gateway was paused, and lost the batch
again. So a commit also names the view on which its block was written, and is rejected if any drain has ended since.

**Options that lost,** neither built. Having the gateway look at the layout again leaves the same window. Having the drain wait out the 60 s in which a block can be committed makes every drain slower, and rests on time.

**Also checked.** A late `AddHolders` only adds a copy. A late `Place` can name a drained node as a group's next holder, but the old holder keeps its files until three others are verified.

**Cost.** The blocks in flight when a drain begins or ends are written twice.

**Tests.** `ManifestMachineTest`, for new and old commands, and `MembershipTest.aCommitThatComesAfterADrainNamesNoDrainedNode` and `aCommitThatComesAfterADrainHasEndedIsRejectedAndIngestGoesOn`.
