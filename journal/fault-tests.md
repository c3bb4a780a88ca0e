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

## After deputies, witnesses and the second solver

Each run had 8 cores of a busy 32-core machine, and 80 planners resting 500 ms. The 48 nodes had 20 planners resting 1 s.

| seed | commit | run | outcome |
|---|---|---|---|
| 21 | `4569eb1` | 30 minutes, 52 faults of all 29 kinds | The audit did not finish (6), so 42,127 of 114,183 answers were never judged. |
| 22 | `c8c62e8` | 7 floods, long tail | 12 of 46,000 calls met silence (7). Stopped during its slow audit. |
| 22 | `3658610` | the same, with the batches kept | The first flood wedged a voter (8). |
| 23 | `3658610` | an upgrade from 0.1.0 among 9 faults | Nothing broken. |
| 24 | `3658610` | 48 nodes, 14 minutes, 22 faults | Two long waits (9). Nothing else broken. |
| 21 | `d94b21f` | the first again, with 6 and 8 fixed | The audit took 2 minutes. One long wait (10). Nothing else broken. |
| 25 | `d94b21f` | 30 minutes, 46 faults of all kinds | Nothing broken. |
| 22 | `04a3c09` | 6 floods, long tail | 2 of 34,000 calls met silence (7). Nothing else broken. |
| 26 | `04a3c09` | 43 single kills and pauses, planners resting 2 s | One long wait (11). Nothing else broken. |

6. **A pinned count of one small segment cost as much as all ingest since.** Merged files held many snapshots, and taking back
   the later ones decoded every changed row, whatever was asked. A count of 100 households took 0.2 core-seconds. The
   auditor fell behind, which made its pins older and dearer, and it missed its 10 minutes. Thirteen of 14 stack samples were in that
   loop. The store now reads only the rows in the segments' lists.
7. **A flood stalls the harness, and gateways then drop its uploads.** All 12 silent calls were large resends, and ended after
   spells of 10.3 s and 3.9 s in which no call to either gateway ended. We blamed sixty virtual threads that made those batches anew,
   and now keep them. That was at most half of it: spells of up to 6.1 s remain, and two uploads were dropped in one. The clients and
   all relays share a JVM, and its cores with thousands of gateway threads. So the harness is probably starved, and the gateways
   apply their rule for slow clients, but that is not proved. A flood from another machine would settle it, and would show how
   much of a refusal's 9 s is the gateway's.
8. **A voter stopped appending for good, and could have acknowledged an entry that it never wrote.** The flood caused two
   elections in 3 s. One follower logged a gap in its log once, and stayed behind for the 4 minutes that the harness
   waited, while its supervisor saw nothing wrong. Ratis 3.3.0 chains a follower's appends on one future, so one failure fails
   all later ones. Reading that code showed worse: it drops a request that starts at the index of a queued one, without
   comparing terms, and answers with the queued one's success. No history showed a loss, but `AppendOrderTest` reproduced the
   false acknowledgement. That queue is now off, and [`AppendLine`](catalog-gate.md) takes its place. The simulation could not have found
   this, since its Raft is a stand-in.
9. **Waits of 13.1 s and 6.9 s with one of 48 nodes out,** in the first two minutes. The JVMs were cold and shared 8 cores, and
   the first call began 2 s before its fault. In the five later single failures no call took over 1.4 s.
10. **A wait of 5.1 s after a paused leader woke,** against 1.5 s + 3 s allowed. It began 6 s after the pause ended. All nodes had been killed
    80 s earlier, and waits of up to 7.2 s were common in the 15 s before the pause, so cold JVMs on saturated cores are the likely cause.
11. **A wait of 4.5 s in the first fault,** against 0.5 s + 3 s allowed. It was among the run's first plans, and began 2 s before the leader was killed,
    just like seed 11's longest. The harness starts its faults on cold JVMs and allows them only the warm p99. We left it so.

### On 20 machines

The run, on `04a3c09` with seed 31, found no bug in 49 faults, 9,000 batches and 48,481 answers. Its 29 single failures included three kills and two pauses of the leader, which cost
1.3 to 2.2 s. It lasted 22 minutes and not 30, for want of time on the machines.

The first check reported 29 refusals under a paused leader. All were lost connections to a gateway that the next fault had killed: we had
entered that kill 0.6 s late. The machine's own record gave the time, and the check passed with it. The checker judged no call under
that kill, because the pause before it had not been seen to end.

### What an upgrade may deny

A new solver retires older snapshots, so the checker has to allow some 410s. A first version allowed them up to the newest
snapshot known when the cluster was whole again, which included some that the new solver had made. Now a 410 must come after the
old build stopped, name the solver, and be below every snapshot on which the new build answered. The auditor cannot look into a
retired snapshot, so answers that depend on a batch it had not yet placed stay unjudged, and the checker prints their number.

## Hubs and loans (0.3.0)

The records of the first three runs were lost, so only these notes of them are left.

| commit | run | outcome |
|---|---|---|
| `43275e8` | 21 virtual machines, 36 groups with hubs, 31 minutes, 73 faults with two destroyed machines and two power losses on all | Passed: 88,477 answers, 13,275 acknowledged batches, no 429 or 503. The longest wait with one node out was 4.2 s, against a calm p99 of 3.1 s on saturated nodes. Calm waits grew over the half hour. |
| `de28241` | one machine, 17 minutes | Passed. |
| not noted | a first flood on cold virtual machines | **20 queries had no reply in 35 s.** No upload was disconnected any more. See [admission](admission.md#floods-where-the-silent-calls-were). |
| `9fb7de0` | one machine, 72 groups, seed 41, 17 minutes, 37 faults, a load of up to 200 | Passed: 88,094 answers, worst error 0.85%, worst quality 97.2%. The longest wait with one node out was 3.3 s, in the first fault. |
| `556376a` | the same with seed 43 and the new checks, 18 minutes, 48 faults of all 30 kinds | Passed: 91,184 answers, 1.06%, 97.6%, and 3.1 s, again in the first fault. |
| `c7f52ba` | [30 minutes on one machine, and 30 on 22](../docs/guarantees.md#results) | Passed. |

None of the last four found a bug. The longest wait of the last on one machine, 3.8 s while a killed node restarted, was 0.5 s inside its limit.
That run also had 18 refusals under `far_behind`. All came from the gateway that slept, for calls whose 30 s had run out meanwhile.

The 22 machines had seven gateways, the fewest that give the tree of loans a second level, and 72 groups, as hubs on replicas begin past 64. Spare hubs would
need about 90 shard nodes, since 25 groups keep up to 75 of them busy with replicas. The faults came from a seeded
draw, with three added on gateways, since the draw had never hit the root of the tree with a kill or a pause.

### Promises that nothing checked

Reading the docs against the checker again left four that no history was held to. Each now has a check, and a planted lie.

| promise | how it is checked |
|---|---|
| A search lists the largest matches, and counts them | Against the model. The count of marker segments would show a name that was committed without its pairs. |
| A token works at once, and stops within a second of its revocation | Every gateway is shown new and old tokens at `/metrics`. Most other routes read the catalog anyway, which would hide a stale list. |
| A request is refused at its `timeout_ms` | A caller at each gateway allows 1 s. The limit is a generous 3 s more. |
| A spec governs every later snapshot | Specs must not fall as snapshots rise. |

A rehearsal of the many-machine run, on one machine, reported two calls past their timeout. Both were to gateways that the rehearsal itself had paused, and its
log had not named them. The log was mended, and the check was not changed. Its `timeout_ms` is judged at a gateway that is cut off, but not at one that was stopped.

### Why calm waits grow

We suspected a leak, files that were not merged, the producers' data, or the pins. A run of 18 minutes with no fault, on 6 nodes and 4 cores with 16 planners, pointed to the pins.
One question in ten repeats any earlier one on its snapshot, so those pins age with the run.

| | minutes 6 to 8 | minutes 14 to 16 |
|---|---|---|
| median plan, and count, pinned over 100 snapshots back | 55 ms, 30 ms | 116 ms, 90 ms |
| median plan, and count, on the newest snapshot | 26 ms, 11 ms | 36 ms, 17 ms |
| a shard node's CPU | 34 s | 46 s |

A minute's profile of one shard node had 1,001 samples in minute 4 and 1,287 in minute 17. Taking back the rows that changed after a pin, to count the sizes, went from 75 to 305.
Counting went from 145 to 256, and sketching from 469 to 396. Shard files stayed between 171 and 207, threads and descriptors stayed level, and 130 MB of heap was live.

So an old pin costs in proportion to the households that changed since, as [storage](../docs/storage.md) says, and `--pin-seconds` bounds that. On saturated nodes
everything queues behind it. We changed nothing. The machine was busy with other work, and we did not run a control without old pins.
