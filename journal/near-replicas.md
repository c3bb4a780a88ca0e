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

FIGURES

## Left as it is

A plan still crosses twice or three times: to the catalog's leader, for that leader's quorum, and to mark its snapshot on two domains. A gateway's three spare hubs are chosen without regard to sites.
