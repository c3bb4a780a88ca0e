# A node that kept restarting silenced `ReachQuorumLost`

**Found by** an independent test of the operator's tools.

**How it showed.** With two of three voters dead and the third restarting every 40 s, the alert did not fire in 200 s.

**Cause.** A node counted the leader's silence from its own start, and the rule takes the least of all nodes.

**Fix.** The gauge is `+Inf` until the node has heard a leader.

**Cost.** After all nodes start, the alert fires if no leader appears in 30 s, where it was 50.

**Test.** `QuorumTest.aNodeThatHasJustStartedDoesNotReportThatItHeardALeader`.
