# Slow links

## The problem

One batch of 13 MB [jammed links of 20 Mbit/s](bugs/one-batch-jams-slow-links.md). Three things did it together.

- A timeout counted the time that a message spent crossing, and what had crossed was thrown away.
- A hedge sent the same bytes over the same link.
- A socket takes megabytes. Heartbeats waited behind them, and they were sent even after their call had ended.

Polls and copies of replicas had each been given a cure of their own: ask for less after a timeout. Reads between log nodes, writes of blocks, names, sizes and the catalog's checkpoints had none.

## The choice

**A window on each link** (`Window`). Only as many bytes are under way as add about 0.1 s to a round trip. It is measured with the probes that links already answer, so it works towards a node of 0.8.0, and no format changes.

**The transport reports progress** (`Transfer`), and a deadline on a `StallClock` does not count the time in which bytes cross. A client's deadline stays as it is.

**A call that is moving is hedged only to a node whose link is not known to be slow,** or [is far quicker](bugs/a-trickling-node-holds-a-call.md). If two copies have each been crossing for 0.4 s, the one that would end later is dropped. Where no link is slow, hedging is unchanged, and so is the time in which a dead or paused node is passed over.

**A log node reads a block from its own failure domain** if it has a holder there.

| option, none of them built | against |
|---|---|
| Offsets and shrinking sizes in each protocol | Six more copies of one rule, new formats for 0.8.0 to answer, and each still finds the link's speed by failing. |
| A call that times out goes on, and an equal one joins it | The reply would be older than the second call, which a linearizable read forbids. Retries also go to other nodes. |
| Never hedge a call that is moving | One node behind a thin link would hold back every reader that asks it first. |
| A second connection for long messages | The caller does not know how long the reply will be. |
| `TCP_NOTSENT_LOWAT`, or a small socket buffer | Java's sockets lack the first. The second caps a fast, far link. Neither shortens the queue at the router. |
| The least round trip ever seen as the window's base | Starved processors, or another program's queue, would keep the window shut. So the base is the latest round trip behind almost nothing. |

## Wrong guesses

The least window was first 16 KiB. At 1 Mbit/s that is itself a queue of 0.16 s, which raised the base, and a ping waited 0.34 s in the model of `WindowTest`. It is now 8 KiB.
The base first rose only halfway with each sample. After the round trip went from 1 to 400 ms, the model then carried a fifth of its link's bytes half a minute later.

## Figures

Nine nodes on three cores, in three sites that are 80 ms apart on 20 Mbit/s. One batch of a million rows; the cluster was looked at every 11 s.

| | healthy after | bytes between sites |
|---|---|---|
| 0.8.0, on six cores | never, in 100 s | 745 MB |
| before this change | 45 s | 330 MB |
| after | 22 s | 80 MB |

The floor is 26 MB: once to each other site.

## Left as it is

- A message whose connection breaks starts again. Polls and copies of replicas go on from their own offsets.
- A batch must cross one link within its 30 s.
- Raft has its own connections, with no window. An entry that needs longer than an election timeout to cross can depose its leader.
