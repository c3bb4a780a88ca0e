# The catalog can stay down with nothing lost

This was examined and left as it is. The [guarantees](../../docs/guarantees.md#what-is-survived-and-what-happens-beyond) state both limits.

**Found by** a reading of the project's own records.

| how it shows | why it stays |
|---|---|
| With three voters, one is down and another restarts. With five, two are down and a third restarts. | The restarted voter may be on an image of its volume, which nothing on that disk reveals. It and the absent voters are a majority, so they may be all that had the newest commit. Those that answer look the same either way, so no rule over the voters' reports is both safe and live. |
| Most voters restart while three log nodes are dead. | Any three log nodes may hold the only marks of an acknowledged batch, and the voters' disks may all be old. The same two cases look alike. |
| Most voters restart while the only node that does not vote is dead. | If all the voters are on images, that node has the only later mark. Going on without it [lost a batch](six-nodes-lose-a-batch-on-images.md). |
| Every voter loses its `roster` while drained log nodes are off. | It does not show. The voters' checkpoints name the drains, and `DrainedFoundersIT` covers that. |

**The option that lost,** not built. In the first case the voters could begin a new era and go by the commit marks, as they do when most have restarted. But the marks have [gaps](../../docs/catalog.md#old-disks) that today need most voters' disks to be old.
One old disk would then be enough. An operator who knows that the disk is its own can already go on, by accepting the loss.

**Proofs that a disk is the latest** were looked at later, also to spare [the wait for the sixth node](six-nodes-lose-a-batch-on-images.md). None was built, since each passes an old disk in an ordinary restore, and the catalog would then lose batches.

| proof | passes an old disk when |
|---|---|
| The kernel's boot ID, kept on the disk | A volume is rolled back with no reboot. |
| A note of a clean stop | The image was made of a stopped node, as the manual asks. |
| The end of the log, kept in shared memory too | A virtual machine goes back to a snapshot with its memory, made while the node was stopped. Or the volume worked on another machine, and its image from the move returns to the first. |

Each of them also fails after a power cut, which is when most voters restart. A true proof needs a counter off the machine, and the other nodes' marks are that counter.

**Cost.** Nothing was changed, so nothing is slower. Keeping the rule costs availability: in the first three cases every request is refused until an absent node returns, is replaced by one with an empty disk, or an operator accepts the loss.
Five voters make the first case need three faults at once.

**Tests.** `RecoveryRulesTest.aSilentVoterIsAwaitedAndThenLeftInAnOlderTerm` and `theCheckOfOldDisksFailsWithoutAnyOnePartOfTheMarks`.
`aVoterThatRestartsOnItsOwnDiskGoesOnWhileOneOfThreeIsDown`, `votersThatRestartOnTheirOwnDisksGoOnWhileThreeLogNodesAreDead` and `votersThatRestartOnTheirOwnDisksGoOnWhileTheOnlyOtherNodeIsDead` are expected to fail.
