# Slight overlaps with its neighbours hide a small family

**Closed** by [the challenge](../challenge.md), and tested as `HardCatalog.FAMILY_AMONG_NEIGHBOURS`. The rest is the record from before it.

**Found by** an independent test of [the fix for small families](small-family-hides.md), on a real node.

**How it showed.** That fix's catalog, with 400 towns that share 2% of their households with the city, got 89.0% to 92.2% of greedy for 130 to 200 picks.

**Cause.** From reading, the towns and the city become one part, so `Overlaps` finds room for far more disjoint segments in it.

**Fix.** None was tried, for lack of time, and there is no test.
