# Reading from the near site

## The problem

With three sites 80 ms apart, a median plan took 0.63 s against 0.05. Replicas were chosen by load, so nearly every round crossed to another site. Replicas also polled log nodes at other sites, and gateways polled replicas there.

## The choice

A node is *far* once five pings in a row have each taken 10 ms. A far replica is passed over while a near one has lately answered within twice the round trip that it saves. A long poll goes to the first near server of its usual order.

A call to a far node soon causes a ping, and only a slow ping is followed up. So on one site, queries add no pings, and a poll adds one in 10 s.

| option, not built | against |
|---|---|
| Always prefer the own failure domain | On one site, domains are racks or hosts. A gateway's own would get all its calls. |
| Add the distance to a replica's load | Load counts 50 ms for each open call, so a round's third call to one node would already cross. |
| Measure by the calls' own times | A busy node would seem far. |

A far node now also gets twice its distance before it counts as silent. Otherwise pings within the site would bring that limit down to 80 ms, and a call would wait a second before it left a paused near replica.

## Figures

Nine nodes in three sites, three planners and 20,000 changes a second. Each row is one run.

| build | cores | median plan at 0 ms, s | at 80 ms |
|---|---|---|---|
| 0.8.0 | six | 0.05 | 0.63 |
| near replicas | three | 0.11 | 0.40 |
| the same again | three | 0.14 | 0.40 |
| and the mark written during the rounds (`66cffcef`), on half the pairs | three | 0.11 | 0.38 |

**The goal of 0.2 s more than one site is missed,** at 0.26 to 0.29. I expected the early mark to save a round trip. It showed no gain beyond the noise, and was not kept. The cause was not traced.

## Left as it is

A plan still crosses twice or three times: to the catalog's leader, for that leader's quorum, and to mark its snapshot on two domains. A gateway's three spare hubs are chosen without regard to sites.
