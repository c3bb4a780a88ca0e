# Counts waited up to 30 s with the deputies cut off

**Found by** an independent test of [the fix for deputies](plans-wait-without-deputies.md), on 48 real nodes.

**How it showed.** With the three deputies cut off from the voters, batches waited the promised 20 s. Counts waited 25 to 30 s, and one got 503.

**Cause.** A replica's three log nodes can be exactly the deputies. They answered its idle polls, so it found out only when a new block was wanted, and then spent a whole poll of 6 s on them.

**Fix.** If its three are all deputies, it has a fourth that is none. In the same case the counts then took 20.1 to 22.1 s, in one run on three cores. An independent run beside far more load gave 24.0 to 24.3 s, with none refused.

**Dropped.** A log node that is out of touch with the leader could refuse idle polls. But every replica would then fail its polls during any loss of quorum, and come back with its smallest replies.

**Wrong guess.** The first test cut the deputies off in the simulation, and passed without the fix. Their held polls are now staged directly.

**Cost.** One more hedge, for such a replica alone.

**Test.** `DeputiesGoneTest.aReplicaDoesNotDependOnDeputiesAlone`, in which the replica is a snapshot behind without the fix.
