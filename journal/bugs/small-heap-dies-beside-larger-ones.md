# A node with a small heap died in a restore, if the others had larger ones

**Found by** an independent test of [the first fix](small-heap-dies-in-a-restore.md).

**How it showed.** Of four nodes, one has 160 MB and the others 1 GB. A restore of 9M households ended the small one with `OutOfMemoryError`, in three runs of three. With 256 MB it lived, but was sent 5.4M households, where the margin ends at 4.15M. Nothing was lost.

**Cause.** Nothing tied what was under way to the smallest heap. Each sender sized its batches by its own, and sent them as fast as they committed. Only the leader's bulletin stops or slows a restore, and it is about two rounds late.
So the small node got blocks of 500,000 pairs, and all that three fast nodes could send in those rounds.

**Wrong guesses.** Small batches alone did not help, since more of them then fit in a round. The margin of a fifth and a million was suspected again, and is not the cause: the node holds its 2.6M households with about 125 MB of the heap live.

**Fix.** The bulletin names the smallest limit. Between two bulletins a sender sends a 32nd of that (`RestorePace`), and no batch has more pairs. A sender that hears no bulletin goes on after 5 s, so a cut from the leader cannot stop a restore.
A log node's [replies](replies-of-slices-fill-a-small-heap.md) were bounded in the same build, and the two were not measured apart.

**Cost.** With 2 GiB heaps, a sender is held to about a million households in each round of 0.4 s. The smallest shard node now sets every sender's pace. On three cores, one run each, that cost nothing:

| restore into four nodes | before | after |
|---|---|---|
| 9M households, all with 1 GB | 41 s | 37 s |
| 1.6M, one with 160 MB | 19 s | 18 s |

**Tests.** `RestorePaceTest` and `BackupTest.aLargeHeapSendsSmallBatchesToASmallOne` hold the pace and the batches to the smallest node. Each step was taken out:

| taken out | test | how it failed |
|---|---|---|
| the wait for a bulletin | `besideASmallHeapEachBatchWaitsForTheLeadersNextCount` | no wait, where one is due |
| the restore's wait for its turn, or its bound on a batch | `aRestoreSendsARoundAndThenWaitsForTheNextCount` | 5,000 households in one round, not 1,000 in each of five |
| the export's bound on a batch | `aLargeHeapSendsSmallBatchesToASmallOne` | a batch of 200,000 pairs |
| the smallest limit in the bulletin | `CapacityTest.leadersHandOnWhatWasLastHeardUntilAShardNodeAnswers` | no limit, for 3,200 |

The other two cases of `RestorePaceTest` fail if every batch waits. The death itself is shown only on real nodes.
There the restore is now refused at 2.6M with every node alive, in two runs of two. With 256 MB it is refused at 4.36M.
