# From the log to 600 replicas

## The problem

Every block has a slice for every group, and every plan asks for the newest snapshot. At 100 commits a second, 600
replicas that each hear of every commit and fetch their slice make 60,000 calls a second to the catalog and as many to
the log. Each would also talk to every log node.

## Options

The first two rows are arithmetic. The last is counted in the simulation, on the real code.

| design, at about 100 commits/s, 50 log nodes, 600 shard nodes | calls/s to the catalog | calls/s for slices | log nodes that a shard node talks to |
|---|---|---|---|
| each replica follows the catalog and reads the holders | 60,000 | 60,000 | 50 |
| a home log node pushes each commit to its replicas | 5,000 | 65,000 | 1 |
| replicas pull through a home, on demand | 83 | 2,714 | 1, or 3 in a failure |

The count came from a simulated cluster of 650 nodes with 40 gateways and 200 groups, over 6 s. It was repeated with a
tenth of the shard nodes:

| calls a second | 60 shard nodes | 600 shard nodes |
|---|---|---|
| commits | 104 | 102 |
| commands through Raft, reads included | 160 | 157 |
| look-ups of the log at the leader | 68 | 83 |
| audits | 50 | 48 |
| heartbeats | 210 | 541 |
| replica to home | 137 | 545 |
| home to holder | 1,363 | 2,169 |
| shard queries | 64 | 67 |

That is a light query load. With every group asked after every commit, each log node would look up each commit, 5,000
a second. So a log node rests 0.4 ms for each log node in the cluster between look-ups, which caps the sum at 2,500. It
adds up to 20 ms at 50 log nodes and under 2 ms on a laptop.

## Why pull

Pushing would overlap the fetch with the gateway's read of the snapshot, and save perhaps three round trips. But all
three replicas would apply every commit on its own, and a store applies many slices for much less than the sum. With
pulling, only the replica that is asked pays for freshness, and a busy replica's batches grow by themselves.

## Smaller choices

- Look-ups come from the leader's memory and not through Raft. A committed prefix never changes, so a stale answer is
  only a short one.
- A home fetches its whole band of groups in one read and caches the future, so its dozen replicas share one fetch.
- Each gateway keeps to its own three log nodes. Rotating would spread one gateway's load, but keeps connections cold,
  and a gateway cannot fill three disks anyway.
- Voters that do not lead ping one node every 100 ms, so a new leader has its connections already.

## A wrong guess

Readers of the log's tail first shared look-ups by the rule for linearizable reads: wait for one that begins after you
arrive. A band's replicas all ask at nearly the same moment, so all but the first would wait for a second look-up that
they did not need. They now wait for the one under way and check again.

## Failures that fed themselves

**A failed read dropped the tail's cache,** in case its lists of holders were old. Every reader that was behind then made a look-up of
its own at the leader. With holders refusing, nine simulated log nodes made 14,791 look-ups in 10 s. They now keep the cache, and refresh the
part after the failed block at most twice a second each.

**Saturated log nodes were sent everything twice.** A write or read that outlasted a fixed patience went to further nodes, which were as slow. On
ten one-core log nodes, 49% of writes and 66% of replicas' fetches were cancelled, and each took about a third of what an unsaturated one does.
With every call taking 0.7 s, the simulation sent each block to 8 nodes. The patience is now at least three times the recent answers' time, and it
sends 3. A budget for stand-ins was not built: it could be empty when a node dies. The cap of 1.5 s keeps a paused node's cost bounded, so
calls that all take longer than that are still repeated. In the next load on real machines, with log nodes at 81% CPU, 7% of writes and
5% of fetches were cancelled. That cluster was of another size, so it is no strict comparison.

**A paused leader could cost a replica 5 s,** if it was also one of the replica's three log nodes. The other two refused, since they could
look nothing up during the election. Each peer was asked once, so the call then waited out its timeout on the paused one. My first
simulation passed, because its elections took under half a second. With 0.8 s it showed a wait of 5.12 s. `Peers` now asks an unavailable
peer again while it waits for a slow one, and the wait is under 2 s. A shorter timeout would have cut off large fetches. Whether this
caused any of [the harness's long waits](fault-tests.md) is not known: all four were on cold JVMs.

## Not measured

Six real nodes loaded 60M pairs at 3.7M pairs/s with no refusal, on 32 cores with a load average of 75 to 170 from other
work. At that load a block took a mean of 99 ms to sync and 122 ms to commit. Those figures describe the machine;
`docs/performance.md` has the ones that count.
