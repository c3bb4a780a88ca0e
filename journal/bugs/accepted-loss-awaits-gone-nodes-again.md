# After an accepted loss, the voters wait for the gone nodes again

This is open.

**Found by** an independent test of 0.8.0's fixes to the catalog.

**How it shows.** The only node that does not vote is gone, and the voters restart. The loss is accepted, all nodes restart together, and the voters wait for that node again. 0.7.0 never waited for it, and could lose batches by that.
Two former voters that were dead and not drained are awaited in the same way.

**Cause.** Accepting a loss waives the wait for one era. Restarting most voters begins another.

**A fix that was not tried,** for lack of time. The voters could keep the names of the nodes that were silent at the loss, and await none of them until it has followed the new history. That needs a new record on disk.

**Meanwhile.** The manual now says to restart one node at a time, which begins no era.

**Test.** `RecoveryRulesTest.votersThatHaveAcceptedALossDoNotAwaitTheGoneNodeAgain` is expected to fail.
