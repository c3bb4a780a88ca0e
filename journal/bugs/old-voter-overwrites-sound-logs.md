# One voter's old disk overwrote the sound logs

**Found by** an independent test of the core's replication.

**How it showed.** A cluster was rebuilt, or every node was rolled back, and batches were saved. Then all nodes restarted, one voter on its disk from
before. That voter was elected, and replaced the four current logs with its own. Emptying it afterwards brought nothing back.

**Cause.** Recovery and Raft ordered logs by term, and compared commit marks by term too. Eras are random, so an abandoned log can have the later one.
Two clusters' logs also both began at term 1, where Raft takes equal terms and indexes for equal entries.

**Fix.** A voter's report gives where each era of its log ends, and its node's history and mark. `Line` picks the log that holds the most marks. A voter of
another history, or whose log would win without holding them, stays out with a 409 and counts as a lost disk. Where two logs of one history each have
commits that the other lacks, all halt. Marks are tested against the log's lineage. A new cluster begins in a random era. All of this is read from files that
0.3.0 already wrote.

**Wrong guesses.** Comparing history IDs misses the roll-back. Letting the majority always win is wrong too, since voters' machines are restored together:
so a node that does not vote outweighs them. A first version ignored the marks of a history that an accepted loss had ended. `DiskMix` showed that
disks from an abandoned fork then won, so a node gives up its mark only when it has itself heard of the loss.

**Also checked.** A voter that joins a running majority, one whose checkpoint is past the fork (it waited for ever, and now says why), the marks of nodes that
do not vote, and the marks that `LossRecorder` keeps, which were only the newest by term.

**A `data/catalog` alone,** from an earlier cluster that never restarted, still passed when both clusters were made before 0.6.0: both logs are in era 0, and the node's own files vouched for it.
A voter whose log never left era 0 now reads which histories that log names, and reports those if its node follows another. `EraZeroTest` shows it.

**Cost.** A halt where the disks are ambiguous, until an operator empties one. Reads ask the voters a smaller question of their own, so they carry no lineage.

**Tests.** `RecoveryRulesTest`, over every `DiskMix`, and the first two of `StrayDisksIT`. The simulation has a stand-in for Raft and runs no recovery.
