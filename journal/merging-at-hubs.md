# Merging replies at the hubs

## The problem

With 200 groups, one-core gateways [were the limit](a-test-for-every-size.md#with-200-groups). These are their counters from that run, at six plans a second each, and from the second run on 100 machines, at three.

| percent of a gateway's core | 200 groups, a sixth of the changes | 18 groups, 2M changes a second |
|---|---|---|
| solving, with decoding and merging | 30 | 17 |
| the network's threads, and the tunnel | 25 | 25 |
| following the stream | 1.6 | 6.6 |
| compilers and collectors | 6 | 4 |
| megabytes a second: in, out | 17, 5.5 | 11, 5.4 |

So a plan takes 49 ms of solving, and about 25 of receiving. I had expected the stream to be a larger part.

## Options

| option | verdict |
|---|---|
| More gateways | The largest gain, since 300 spares of 1,000 machines are idle. A cold gateway was only a third slower than a warm one. `configure` now gives a large cluster more. |
| **Hubs merge their section's sketches and counts** | Chosen, where the hubs are spares. |
| The same where they are replicas | It costs them twice what it saves the gateway, and they are the busier there. |
| A second level of relays, so that a gateway makes one poll and not 14 | Not built. It saves calls but no bytes, adds a hop to every plan's wait for the sizes, and one such relay could send to only about four gateways (calculated). |
| Gateways keep only the large segments' sizes | Not built. Following is a fifteenth of a core. |

One process held 120M wide pairs in 200 groups, and replayed their replies to the standard mix, with and without merging, in turn. The picks and the reach were the same.

| for a plan | apart | merged in 14 sections |
|---|---|---|
| the gateway's CPU, ms: 100 plans, three turns | 42, 40, 39 | 34, 34, 32 |
| the same for 300 plans, one warm turn | 33 | 28 |
| kB to the gateway; of those, tallies | 1,495; 80 | 1,340; 10 |
| the hubs' CPU, ms | 0 | 15 |

That is about a tenth of what a plan costs a one-core gateway. [An earlier trial](fan-out.md#a-merge-tree) found less, with sketches that had fingerprints and fewer lists.

**A cold hub is slow once.** On one busy core its first call took up to 1.4 s, mostly to load the Vector API. Calls took 3 ms after 40 of them, and under 1 ms after 450. The gateways' rehearsal makes those first calls.

A sum that might not fit a tally leaves the section's replies apart, so merging never rounds. A hub of 0.8.0 does not read the request's last field, and its replies stay apart too.
