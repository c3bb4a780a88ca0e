# Fault tests on real processes

## Knowing the truth when acknowledgements get lost

A checker needs each snapshot's exact contents, but a batch that timed out may commit at any later time. Bounds (surely in,
maybe in) would have let small losses hide between them. Instead each batch puts 100 of its households in a marker segment.
An exact count of the marker is 100, a 422, or a violation. The auditor bisects with pinned counts until it has a snapshot
without the batch next to one with it. Every plan and count is then held to bitmaps built from the seed, exact counts to the
household. An answer that cannot be judged fails the run.

One batch in ten is sent by a producer that hangs up within 20 ms. In the longest run, 309 unacknowledged batches appeared
and 155 did not.

## Partitions without root

| option | outcome |
|---|---|
| Packet filters | Not built. They need root, and on loopback every node has the same address. |
| A proxy for each link, named in each node's configuration | Not built. Nodes also learn addresses from the catalog. |
| Nodes bind 127.0.0.2, a relay holds their ports on 127.0.0.1, and `/proc` says which process dialled | Chosen. It covers Raft too, and can hold bytes and deliver them late. |

A relay never drops single packets, and a dead node looks like a closed connection and not a refused one.

## Staying within three copies

Damage can lie unnoticed, so damaging three nodes in turn might destroy all copies and prove nothing. The nemesis keeps one
damaged node as a suspect until its disk is emptied. At first that sent all of a run's damage to one node, which in two
runs was rarely or never a voter. It now often empties the suspect first and chooses another.

## Runs

All had 600 shards and were pinned to 8 cores of a 32-core machine that other work kept at a load of 50 to 360, so the
waits are pessimistic. Planners rested 200 ms between questions, and 500 ms with seed 3.

| seed | nodes | minutes | planners | faults | answers checked | worst error | worst quality | broken |
|---|---|---|---|---|---|---|---|---|
| 2 | 8 | 8 | 16 | 21, all different | 19,116 | 0.88% | 97.3% | 17 short plans |
| 3 | 8 | 17 | 80 | 38, of all 23 kinds | 47,678 | 1.53% | 97.7% | 8 short plans, 1 long wait |
| 4 | 6 | 5 | 8 | 10 full disks and damaged files | 6,636 | 1.07% | 99.0% | nothing |
| 5 | 6 | 7 | 8 | 30, mostly damage and forgetful voters | 10,101 | 0.90% | 97.6% | nothing |

None broke one of the five promises, and no live gateway refused while one node was dead or paused.

### The long run, and the last code

These had 8 nodes to start with, 80 planners resting 500 ms, and 12 cores. The machine's load was 17 to 74 in the first.
Each was run once.

| seed | commit | minutes | faults | answers checked | worst error | worst quality | longest wait, one node out | broken |
|---|---|---|---|---|---|---|---|---|
| 11 | `b0e3069` | 30 | 93, of all 23 kinds | 184,660 | 1.15% | 96.2% | 3.13 s | nothing |
| 12 | `0b7f69f` | 6 | 23, all different | 49,307 | 1.39% | 97.7% | 1.27 s | nothing |

The 3.13 s was one of the run's first plans, on cold JVMs, and began 2 s before the leader was killed. In that run's other
19 single failures, no call to a live gateway took over 1.6 s. The first run still paced its merges.

Listing the promises again showed three holes in the checker. It compared repeats by picks and reach alone, never held an
exact plan's gains to the model, and did not record sizes, so a wrong borrowed size table showed only if it changed the
picks. All three are checked now, with planted lies. Seed 12 ran with them. Seed 11's history passed the first two
afterwards, and has no sizes.

By hand, on 8 nodes and both commits, all 900 sizes were right after a gateway restarted with its peer up, restarted with
its peer paused, and woke from a pause longer than the pins. A token, a revocation and a 410 survived killing every node.

## What they found

1. **Plans stopped short of `k`** although filling them added up to 1.0%, twice the stated limit. It took a rollout to a small
   sample and a `k` near the pool's size. Greedy covered its whole sample early, the review's rivals beat the empty slots,
   and the planner widened a shortlist that already was the whole pool. It got the same draft until its rounds ran out, 25
   of them, and never reached the step that fills. It now fills such a draft. The reproduction went from 198 picks, 0.58%
   short, to 235 picks, 0.13% short, in 3 rounds.
2. **One wait of 4.9 s** while a killed shard node restarted (seed 3), against 1.6 s + 3 s allowed. It was a plan pinned to a
   snapshot several minutes old. The machine's load was climbing towards 360 then. The cause is not known. The next longest
   wait with one node dead or paused was 3.3 s. It did not recur with seeds 11 and 12, on a quieter machine.
3. **Waits for "nothing happens" go blind on a busy machine.** With the start-up gate weakened to a bare majority, five
   catalog tests that wait 3 s for a refusal still got one at a load of 250: no election finished in time. With 12 s, at a
   load near 100, all five noticed.
4. In the harness: a killed node's command line vanishes before its ports close, so a relay could not bind. It now waits
   until the process is a zombie with one thread.
5. **The cure for a lost catalog seemed to fail.** With all five voters' disks emptied and then put back, `up` gave up within
   2 s and advised emptying every disk. The other nodes still repeated their last complaint, and `up` believed the first
   409. `HistoryIT` had stopped every node first. Nothing was lost. Nodes now drop the complaint and `up` allows them 8 s;
   the same steps then succeeded.
