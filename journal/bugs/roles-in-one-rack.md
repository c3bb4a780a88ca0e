# `configure` could put every shard node in one rack

**Found by** an independent test of the operator's tools.

**How it showed.** Of 24 hosts in racks of 14, 5 and 5, all nine shard nodes were in the first, and so were all three replicas of every group.

**Cause.** Hosts were taken from each domain in turn, and shards were dealt last. By then the small domains were used up.

**Fix.** `Seating` places three shard nodes, three log nodes, the voters and two gateways first, each in the domain that has the fewest of its role. The other shard nodes come next. Nodes that
have their roles already count. Where every host is its own domain, each gets the roles that it did before.

**Option that lost.** Swapping hosts while a weighted score of spread improves. On paper, every set of weights that I tried gave a small rack's last place to a second shard node, and left most voters in one rack.

**Cost.** In racks of equal size, a new cluster's hosts can get other roles than 0.5.0 gave them. Existing nodes keep theirs.

**Tests.** `SuggestedRolesTest.dataIsSpreadOverThreeRacksOfAnySizes` and `shardsTakeWhatIsLeftOfSmallRacks`.
