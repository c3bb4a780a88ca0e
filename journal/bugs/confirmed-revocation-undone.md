# A confirmed revocation was undone by voters on old disks

**Found by** a test of the limits that the documents admitted.

**How it showed.** With the log nodes down, a revocation and a rollout were confirmed. The voters came back on older disks, and the revoked token worked again.

**Cause.** A failure to mark these changes was only logged, so that an operator could act on a cluster that is short of log nodes.

**Fix.** The change is still committed at once, but gets 503 until it is marked. A repeat marks too, even one that finds no such token or no change to make.
A new token is made only after a mark has succeeded, so that its secret is not lost.

**Also checked.** Drains share the code. Batches, their replays and restores already waited. A new era also asks drained nodes for their marks, in case a drain was undone.

**Cost.** With fewer than three log nodes up, these requests take 5 s and fail.

**Tests.** `ConfirmationTest`, and `CommitMarkTest.aQueryReadsTheMarkOfANodeThatAloneKnowsItsDrainWasUndone`.
