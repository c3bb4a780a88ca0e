# A batch was lost if its log nodes were emptied, one at a time, before its commit

**Found by** an independent test of empty and old disks.

**How it showed.** A gateway paused between writing a block and committing it. Each of the three holders in turn restarted on an empty or old disk, and was ready with no copy missing before the next.
The gateway woke after 17 s, and the batch got 200. No node had its block, so no replica could pass that snapshot, and every later plan and batch got 503.

**Cause.** Repair knows only committed blocks, and the commit took the gateway's word for who holds it. Truncation, placement and purging all check that no boot number has changed since their evidence.
The commit checked only [for a drain](drain-loses-late-commit.md).

**Fix.** A commit names the epoch that its gateway knew before the write, and the catalog rejects the block for good if a holder's boot number is later. The gateway writes the changes into another block, as for a drain.
A holder that boots after the commit must pass an audit that lists the block, before it counts as ready. Commits of earlier releases name no epoch, and replay as they did.

**Not taken.** Each log node could answer a write with its boot number, which would spare a few second writes. But it takes blocks before it has one, and would have to wait for the catalog first.

**Also checked.** A log node that finds an uncommitted block damaged reports a missing copy, so it does not pass for sound.

**Cost.** When a log node starts, or gives up a replica of its own, the blocks that are on their way to it are written twice. So is the next block of a gateway that has not yet heard of that.

**Tests.** `MembershipTest.aCommitThatComesAfterItsHoldersWereEmptiedInTurnIsRejectedAndIngestGoesOn` and `ManifestMachineTest.aBlockIsRejectedIfAHolderHasBootedSinceItWasWritten`. Without the check, both commit the late block.
