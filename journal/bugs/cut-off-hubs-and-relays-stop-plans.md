# Cut-off hubs and relays stopped plans

**Found by** an independent test of large clusters.

**How it showed.** A rack that reached only the gateways lost its groups, became a section's only hubs, and counts got 503. With nine groups, a cut between shard nodes stopped the stream, though the gateway reached every replica.

**Cause.** Such a hub or relay answers pings and never refuses, so it stayed trusted. Nothing else was a candidate.

**Fix.** A hub refuses once no replica of some group answers its pings. A call that has waited 2 s leaves the spares for the replicas. The last hub and the last relay is the gateway itself, which runs the same code as any other. A server that lets a poll time out is asked last in the next.

**The same mistake elsewhere.** The finds were of spare hubs and of relays. Hubs that hold replicas had it too, past 64 groups.

**Cost.** While shard nodes are cut off from each other, a gateway calls those sections' groups itself, and a step can take a few seconds.

**Tests.** `SpareHubsTest.replicasTakeOverFromSparesThatReachOnlyTheGateways`, `ManyGatewaysTest.aGatewayIsItsOwnHubWhileShardNodesCannotReachEachOther` and `StreamScenarioTest.stepsArriveThoughShardNodesCannotReachEachOther`.
