# A stream held a Delta update until the next commit

**Found by** an independent test of feeds. An update whose preimages came last was not saved after 30 s.

**Cause.** A pause sent nothing if the last row was a preimage, so that a pair would not vanish until its postimage came. That had come already.

**Fix.** With versions, a preimage waits for one pause of 0.4 s. A postimage that comes later still adds its pair. Without versions a postimage must follow its preimage, so that waits as before.

**The first fix caused a bug,** which an independent test of it found. It held the rows at every second pause, whenever they had come. In a slow stream, half of the snapshots lacked a pair that every update kept. Now a pause holds just the preimages that have come since the last one, and sends all else.

**Tests.** `FeedsTest.anUpdateWhosePreimagesComeLastWaitsForOnePauseOnly` and `aPauseWithinEveryUpdateRemovesNoPairThatStays`.
