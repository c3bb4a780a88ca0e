# After an accepted loss, the voters waited for the gone nodes again

**Found by** an independent test of 0.8.0's fixes to the catalog.

**How it showed.** The only node that does not vote was gone, and the voters restarted. The loss was accepted, all nodes restarted together, and the voters waited for that node again.
Two former voters that were dead and not drained were awaited in the same way. Only the voters' own logs and `/readyz` named those nodes.

**Causes.** Accepting a loss waived the wait for one era, and restarting most voters begins another. And a voter whose `data/` had gone back doubted it again at that restart, so every node was awaited.

**Fix.** Each voter keeps the nodes that were silent at the loss as flag files, which count only in the new history. It asks those nodes twice a second, and drops one that answers, since it may then get marks.
A node that moves on to the new history also drops a doubt from before the loss. 0.7.0 refuses the new call and ignores the files, so this needs no format level.
A waiting voter now gives its cause to each node that looks for the leader, and a gateway adds that to `status` and its other 503s.

**Options that lost.**

- Awaiting nobody while no mark of the new history is known. Images from just after the loss look the same, so they would lose what a node that was never gone still has.
- Keeping the list in the manifest. The restart comes before any checkpoint or roster has it.
- Trusting the list when a voter's disk is in doubt. It may be as old as that disk, so such an era still waits for every node that is not drained.

**Limit.** Images that include `members/`, from while the node was gone, do not know that it came back. That is [the case of a node added later](six-nodes-lose-a-batch-on-images.md).

**Tests.** `GoneNodeIT`, `RecoveryRulesTest.votersThatHaveAcceptedALossDoNotAwaitTheGoneNodeAgain`, and two in `CommitMarkTest`.
