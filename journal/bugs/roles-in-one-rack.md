# `configure` could put every shard node in one rack

**Found by** an independent test of the operator's tools.

**How it showed.** Of 24 hosts in racks of 14, 5 and 5, all nine shard nodes were in the first, and so were all three replicas of every group.

**Cause.** Hosts were taken from each domain in turn, and shards were dealt last. By then the small domains were used up.

**Fix.** `Seating` starts from that dealing, and lets two hosts trade their roles while that lessens what the loss of a domain can do. In order, it wants shards in three domains, the log in three, most voters left,
three log nodes left, a gateway left, and even shares. Nodes that have their roles already count. `configure` warns if most voters still share a domain.

**Failed try.** The first fix seated each role's first few nodes in turn, and then the rest. An independent test of it found that four equal racks got log nodes in only three, and that racks of 3, 3 and 2 got
three voters in one. 0.5.0 did better in both. Trading from 0.5.0's dealing cannot do worse than it, by that order.

**Cost.** With racks of 10, 2 and 2 there are too few places for all. The data is spread and most voters are not, where 0.5.0 did the reverse.

**Tests.** In `SuggestedRolesTest`: `dataIsSpreadOverThreeRacksOfAnySizes`, `theLossOfOneRackStopsNeitherTheCatalogNorIngestWhereThatCanBeHad` and `shardsTakeWhatIsLeftOfSmallRacks`.
