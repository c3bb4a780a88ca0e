# A silent node held up a revocation for over 3 s in a large cluster

**Found by** a reading of [the fix that added the wait](revoked-token-outlives-a-short-absence.md), and shown in the simulation only.

**How it showed.** With one node paused, a revocation was confirmed after 2.7 s and 5 ms for each node: 3.2 s at 100 nodes, and 7.7 s at 1,000. A paused node may cost 3 s.

**Cause.** The revocation waits out the silent node's trust in its tokens. Only heartbeats kept that up, so it had to outlast a round, which is slower in a large cluster.

**Fix.** The trust lasts 2.5 s at any size. A node whose trust is a second old renews it by a read of the catalog, which deputies share. It first asks whether most voters have stopped, and asks that of a deputy if it has any.
It pings the voters itself only if its deputies all refuse, so neither a slow round nor an election has every node connect to the voters.

**Not taken.** A cap alone would let the trust lapse in every slow round, and have every node ping the voters each time.

**Cost.** Once tokens are issued, a node makes two small calls to a deputy for each second or so that its heartbeat is late. That was not measured on a large cluster. A node of such a cluster that stalls for 2.5 s just as the voters stop
serves metrics only to the founding token, as in a small one. So does one whose three deputies are all silent then.

**Tests.** In `StoppedVotersTokenTest`, `aRevocationWaitsAtMostThreeSecondsForOneSilentNodeOfAHundred` revokes in a simulated cluster, and fails with the old term. It replaces a test that compared the term with 3 s.
`inALargeClusterTheTrustOutlastsSlowRoundsAndFewNodesPingTheVoters` fails if nodes do not ask their deputies, and `soItDoesIfTheDeputiesStopWithTheVoters` if they ask only those.
