# A copy of a revocation was confirmed without the wait for a silent node

**Found by** an independent test of [that wait](revoked-token-outlives-a-short-absence.md).

**How it showed.** One node was cut off, and four copies of a keyed revocation went to two gateways. One got its 200 after 0.15 s, and the voter was killed. The node then showed its metrics to the revoked token.

**Cause.** A copy that still saw the token, and lost the race to commit, was refused before the wait. Settling that refusal found the other copy's success, and answered with it.

**Fix.** A revocation that is answered from another copy's success waits as that copy does.

**Cost.** Such a replay takes a round of heartbeats, or 2.7 s while a node is silent.

**Test.** `LateCopiesTest.aReplayedRevocationIsConfirmedOnlyOnceTheNodesAreTold`, which counts no round without the fix.
