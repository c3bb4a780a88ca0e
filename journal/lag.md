# Lag: when a node that answers has failed

## The problem

In 0.6.0 a shard node had failed only if it was silent or its disk failed, and one answer reset that. Truncation waits for every replica, so a node on 3% of its time, one that
kept restarting, and one cut from the log nodes each made the log grow until batches got 429, beside an idle spare.

## Options

Only the last was built. The others were weighed on paper.

1. **A limit on lag.** It empties a node that is catching up after a restart, and in an overload it empties all of them.
2. **A limit on lag beside the peers'.** That spares the overloaded cluster, but still not the node that is catching up.
3. **Lag in time that does not fall.** Once producers are [slowed for a replica](backpressure.md), it works through blocks that were written at the earlier, higher rate. Its lag in time then grows while its backlog shrinks.
4. **Behind its peers in time, with a backlog in bytes that does not shrink.** The backlog is sampled every 3 s. A sample that gains takes back half of one that loses, so an hour's catching up survives a few stalls, and a backlog that only wavers still fails.

## Wrong guesses

The first rule for crash loops counted three boot numbers with no moment of being level. In the simulation a node that lived 3 s at a time caught up and flushed in most lives, and was never
emptied. It did not pin the log, but its groups had two copies for most of the time. Remembering boot numbers for longer would have blamed the givers in a rebalancing, which take one for each wave.
So a heartbeat's answer now names its process, and only restarts count.

## Probation

An emptied node has no lag, and is the least loaded, so evening out would give it its groups back at once. Nothing cheap can test its speed without giving it a group. It is therefore left
empty for a time that doubles. That is kept in the leader's memory and not in the catalog: forgetting it costs one more move.
