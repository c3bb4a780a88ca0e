# Taking load off the catalog

On [281 machines](scale.md#281-machines) the one-core leader was the bottleneck. Start-up took 110 to 150 s, commits took
1.5 s early in a load, each voter sent 43 MB/s, and after a failover the new leader stayed saturated for 50 s. Backing off
had helped little, so this time I counted the work and tried to remove it.

## What reached the voters

From the code, for 1,000 nodes with 300 gateways and 50 log nodes:

| call | a second | grows with |
|---|---|---|
| reads, each a Raft entry | one at a time from each gateway | gateways × plans |
| commits, each a Raft entry | up to 2,500 | gateways |
| look-ups of blocks | up to 2,500 | log nodes |
| polls for names | up to 3,000, half at the leader | gateways |
| heartbeats | 700, each with the whole view after a move | nodes × groups |
| names | every entry to every gateway | gateways × entries |
| handshakes | about 2,000 for each voter, at every start | nodes |

A failed boot also waited up to 40 ms for each node before its retry, so up to 40 s.

## The experiment

Five real voters, each pinned to one core, and 995 light nodes in three processes on the same eight cores at a lower
priority. They had real sockets, TLS, clients and dictionaries, but no pairs: shard nodes only answered heartbeats, and
commits named blocks that did not exist. Each second they offered about 1,000 reads, 1,000 name syncs, 600 commits and
2,000 look-ups. The machine was shared, the network was loopback, and each column is one run. All three use the faster
first placement described below.

| | before | with deputies | and the quick compiler alone |
|---|---|---|---|
| all nodes booted after | 63 s | 24 s | 19 s |
| open files on a follower | 2,124 | 196 | 196 |
| first 20 s of load: leader's CPU | 100% | 81% | 59% |
| first 20 s of load: reads a second | 119 | 980 | 986 |
| first 20 s of load: commit, median and p99 | 1,067, 3,162 ms | 36, 165 ms | 32, 213 ms |
| warm: leader's CPU | 100% | 47% | 52% |
| warm: commit, median and p99 | 205, 563 ms | 31, 80 ms | 29, 65 ms |
| leader paused for 7 s: longest wait | 1.6 s | 1.3 s | 1.1 s |
| soon after that: new leader's CPU | 99% | 81% | 57% |
| soon after that: median read | 198 ms | 30 ms | 29 ms |
| 300 gateways add 40,000 names between them: the log | 5.8 MB | 0.36 MB | 0.20 MB |
| the same: bytes that the voters wrote | 2,110 MB | 16 MB | 8 MB |

The first column reproduces the saturation and the slow first minute. Later runs of the last column's build, with the
check for old disks added, had a warm leader at 52% to 68%, booted in 23 s, and restarted whole in 34 s.

Real one-core machines are slower, so I also stopped all voters for 7 ms in every 10. The leader then got 44% of a core.
It took every commit, the median rose to 124 ms, and there was no election. Slower steps simply carry more requests each.

On 53 real nodes with 30M pairs, pausing the leader and then a deputy for 7 s, and killing the deputy, cost plans at most
0.95 s in one run and 1.3 s in another, and no refusal. At that size deputies cost a little: the median plan took 113 and 126 ms
against 109 ms before, and the median acknowledgement 114 and 146 ms against 95 ms. The second run also has the check for old
disks, which adds a sync to each.

On [1,000 machines](scale.md#1000-machines), with 200 gateways, the one-core leader took 74% of its core during a load of 2B pairs, and 67% to 71% during plans.
Every node was ready 39 s after the start. Pausing and killing the leader left plans at over half their rate in every 5 s, and the longest wait was 5.6 s.

## The 43 MB/s

I had looked for repeated reads. The repeats are in the log. Gateways that start a load together meet the same new names,
each appends them before it has read the others' entries, and then every gateway reads all the copies. That is gateways
squared: above, the log was 29 times its least size, and a real load through 12 gateways left 45 MB where there are now 14. I infer that this was the source on 281 machines, since I no longer
have that log.

A deputy now joins the waiting entries and drops names that it passed on lately, and one voter does the same for the
deputies. I first wanted the leader to refuse entries from a gateway that lags. That wastes uploads when names do not
overlap, and can starve a slow gateway, so I did not build it.

## Choices

- **Log nodes as deputies, not followers.** Followers are idle, but four of them would have 250 nodes each, and a busy
  follower slows every commit. It must also be fit to lead at any moment.
- **Group commit, not leases or Raft's read index.** Leases trust clocks. Reads can ride in entries that commits need anyway.
- **Entries 15 ms apart.** At 10 ms, Ratis and gRPC took about 25% of the leader's core; at 15 ms, 17%. A read's median rose
  from 27 to 32 ms. Small clusters have no spacing.
- **Nodes fetch a new view.** Pushed in heartbeats, it was written out once for each node. Fetched, it is a read, and equal
  reads share one reply.

## What went wrong

- **Every fallback was a stampede.** When deputies were starved, gateways gave up on them after 4 s and went to the voters,
  which wrote 65 MB each for a 3 MB log. A leader that woke from a pause found its relays timed out, and opened 1,000
  connections. So did every voter in a slow restart. Each fallback now waits until failures have lasted.
- **The first client used the shards' hedger,** whose timers are real. That broke the simulation of 66 nodes, so the client now
  runs on the scheduler, and the simulation has a shape with deputies.
- **The first placement took 0.8 s** to compute on a cold core, on every node. It now takes 0.09 s, and was the same for 1,500
  random clusters.
- **Raising the solver's version would have rewritten history.** The first spec was a constant of the build, so a voter that
  replayed its log would have disagreed with one that loaded a checkpoint. The founding record now holds it.

## What still grows

Audits and rounds scan the whole log. With it pinned for a minute, at about 40,000 blocks, the leader was at 71%. A deputy
sends every name to about 25 gateways, so a restart of 300 gateways with 40M names will be limited by the deputies' links;
I have not measured that.
