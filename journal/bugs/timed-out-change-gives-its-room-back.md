# A change that timed out gave back its room on the disks

**Found by** the [fix for refused batches](refused-batches-hold-erasures-back.md), which left it open. It has not been seen on real nodes.

**Cause.** Any refusal freed the room, though after a timeout the change may be saved. A slow change also stopped counting 10 s after it began, and commits and deletions counted only once they had ended.

**Fix.** All of them, and sweeps, go through `DiskRoom.reserve`. It holds the room from the start, and for 10 s after a change is saved or runs out of time.

**The option that lost.** Keeping the room after every 503 would again let refused batches hold others back.

**Cost.** On nearly full disks, the repeat of a change that timed out can get 429 for 10 s.

**Test.** `LargeChangesTest.aChangeThatRanOutOfTimeKeepsItsRoom`.
