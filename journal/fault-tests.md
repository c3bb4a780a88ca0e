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
| `c7f52ba` | [30 minutes on one machine, and 30 on 22](figures-0.3.0.md#under-faults) | Passed. |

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

## Removals, the stream and standing sketches (0.4.0)

### Knowing the truth when pairs can leave

The first workload's truth is a union of batches, and it finds a lost acknowledgement's snapshot by probing a marker. Neither works
once a pair can be removed. With keys no probing is needed: a producer repeats a request until it is acknowledged, and the answer names
the snapshot of the one copy that took effect. One producer for each segment gives each pair's changes an order, and an erasure gives the same
result in any order. So [the second workload](../docs/testing.md#further-workloads) is judged by a plain replay. It has data of its own, and the first is unchanged.

A replay is exempt from the order of snapshots only if it is marked. Since a false mark could then hide a stale answer, a marked one must
still be no older than what was known when its key was first sent.

The comparison of warm and pinned answers means something only if the sketches answer. In two runs, the gateways' metrics showed 30% to 71% of reads coming from them.

### Runs

Each ran 8 nodes and the clients on one virtual machine of 8 cores, which is saturated: load averages were 20 to 90. So most had 20 planners who
rest for a second, and not the 80 of earlier runs. *All* is every kind of change. Without a list of faults, a run drew from the usual 30 until its time was up.

| commit | seed | minutes | changes | other options | outcome |
|---|---|---|---|---|---|
| `bc2f00d` | 101 | 3 | | `overload`; 80 planners | Passed. |
| `bc2f00d` | 22 | 3 | | `flood`, long tail; 80 planners | Passed. |
| `bc2f00d` | 102 | 9 | | 72 groups; 80 planners | Passed. |
| `bc2f00d` | 103 | 9 | | long tail; 80 planners | **`SHORT_WAIT` four times,** 4.6 to 8.5 s. |
| `a4419b0` | 1 | 0.5 | add | `rollout`; 4 nodes on a shared machine | Passed. |
| `a4419b0` | 104 | 8 | add | 30 planners | Passed. |
| `a4419b0` | 105 | 6 | add | from 0.3.0; 30 planners | Passed. |
| `560ccc1`, with removals not yet merged | 106 | 4 | add, remove, mix, replace | | Passed. |
| the same | 107 | 6 | add, remove, mix | faults of disks | Passed. |
| `c75151f` | 108 | 6 | add | long tail | Passed. |
| `c75151f` | 109 | 5 | add | from 0.3.0, 72 groups | Passed. |
| `cd90479` | 110 | 5 | add | slow nodes, kills, pauses, rollouts | Passed. |
| `81d9b62`, with corrections not yet merged | 111 | 1.5 | all | 6 nodes on a shared machine with a load of 60 or more | **`SHORT_WAIT` once,** 3.7 s against a limit of 3.5, in the first fault. |
| `7b178ff` | 112 | 10 | all | long tail | Passed. |
| `7b178ff` | 113 | 10 | all | | **`SHORT_WAIT` once:** an old pin took 5.2 s. |
| `7b178ff` | 114 | 9 | all | faults of disks, `long_death`, `far_behind` | **`SHORT_WAIT` once:** an old pin took 5.2 s. |
| `cbf5d3a` | 115 | 6 | all | from 0.3.0, 3.6M households | Passed. 8 of 3,879 estimates were outside their bounds. |
| `419f137` | 116 | 3 | all | `flood`, `overload`, long tail; 80 planners | Passed. |
| `fc9f062` | 113 | 15 | all | repeated after the change to old pins | Passed. |
| `5c0a1ea` | 117 | 9 | all | 72 groups | Passed. |
| `5c0a1ea` | 118 | 9 | all | 3.6M households, 11 kinds of fault | Passed. |
| `e4234a3` | 114 | 9 | all | repeated after the change to old pins | Passed. |

None of these broke any other promise. Each upgrade left 900 to 2,300 answers of 0.3.0 unjudged, for [the usual reason](#what-an-upgrade-may-deny).

**Old pins** were the one weakness that these runs found in the new code. Readers that were behind each merged the later changes for themselves, and
looked up each size and degree alone. Now they share that work and look up in batches. These are plans of seed 113, as median and 90th percentile in seconds:

| | unpinned | pinned 1,000 to 3,000 snapshots back | further back |
|---|---|---|---|
| `7b178ff` | 0.17, 0.9 | 0.72, 3.0 | 1.5, 5.4 |
| `fc9f062` | 0.17, 1.0 | 0.40, 2.0 | 0.40, 2.3 |

**The other two failures were not fixed or repeated.** In seed 103, the longest wait was in a backlog of plans at a cold gateway. The pause began
2 s after recovery from a power loss everywhere, and that gateway answered other calls throughout. Its other three waits were not examined. In seed 111 the JVMs were 20 s old.

### The last runs

`ceccc6e` differs from `5d6f852` in running 4 plans at once on these machines, and not 16.

| commit | seed | faults | answers judged | keyed changes | worst error; quality | outcome |
|---|---|---|---|---|---|---|
| `5d6f852` | 119 | 20 kills, pauses, partitions, floods and others; long tail | 15,075 | 1,636 | 0.70%; 99.1% | **`SHORT_WAIT` once,** 4.7 s against 4.1. |
| `5d6f852` | 120 | disks, moves and rollouts; 72 groups | 7,080 | 1,918 | 0.56%; 99.4% | Stopped after 6 minutes to test the next commit, so it had no closing audit. Nothing else was broken. |
| `5d6f852` | 121 | the upgrade from 0.3.0, and 15 of power loss, full disks and forgetful voters | 8,478 | 1,039 | 0.77%; 99.4% | Passed, with 1,969 answers unjudged. |
| `5d6f852` | 122 | 8 floods and overloads; 80 planners | 26,061 | | 0.74%; 99.2% | Passed. |
| `ceccc6e` | 123 | 13 slow nodes, lost leaders and `far_behind` | 16,186 | 2,140 | 0.63%; 99.2% | Passed. |
| `ceccc6e` | 124 | disks, kills, partitions and rollouts; 72 groups | 13,190 | 1,868 | 0.90%; 99.1% | **`PROGRESS`: the cluster halted.** We stopped it, with no closing audit. |
| `ceccc6e` | 125 | 10 floods, overloads, pauses and kills; 80 planners | 20,193 | | 0.61%; 99.0% | **`SHORT_WAIT` once,** 5.2 s against 4.2. |

Both long waits were plans sent as the load began, to cold gateways, and the leader was paused 2 s later. The promise excludes cold JVMs, but the check does not.
Later pauses of the leader in the same runs cost 1.4 s at most.

**One node's damage halted the cluster.** In seed 124, `damaged_files` swapped a node's `seen` and `roster` files. Each has a valid checksum and the same version, and
the reader of `seen` took the first 24 bytes of the roster's JSON for a commit mark and ignored the rest. The node then claimed a term far in the future. Its peers concluded that the
catalog had lost commits, and refused every request for the four minutes until we stopped them. No answer was wrong. 0.3.0 reads the file in the same way.
Each file's length must now fit its name, or it counts as damaged. `CommitMarkTest` swaps the two.

### Were the replaced tests as strict?

We compared every fault test of 0.3.0 with its successor. The harness and the simulation keep their limits and seeds, and the catalog's tests changed only in names.

| test | finding |
|---|---|
| `StoreFilesTest` | **Its successors were weaker.** They ran the verifier on each damaged byte, but no read. They did not try every shorter length, a file cut short under a running store, or a merge of damage. `DamageTest` restores these, and the store passed. It now tries files that are too long as well. |
| `DrainedFoundersIT` | It no longer deletes the voters' lists of members, since the code for catalogs of 0.1.0 is gone. So nothing tests voters that all lose that file while drained log nodes are off. |
| `ScenarioTest` | It expects two polls of the log in each round, where there was one call. That is the long poll's cost. |
| `OverloadTest` | Its flood no longer starves the pool of threads, and checks that searches pass instead. |
| `HopelessPlanTest` | `LimitsTest` provokes the same 413 by another cause. |

## Backups, unlogged reads and the store's cache

The harness had not asked for a comparison or for lists inside `all_of`. It had also not read `unmatched`, counted every segment of a restored cluster, or sent it
the erased households again, and it accepted any failed backup. It now does all of these. No test needed the rule that only a voter that has caught up may vouch for a leader.
With that rule taken out, the new test of it fails, and the two older tests of deposed leaders pass.

Reading the changes found two faults. [A backup misnamed its cluster](backup.md#under-faults) after a recorded loss. And messages between nodes had changed while the
protocol's version had not, so a node left on 0.4.0 could have led, or answered from half of a restore.

### Runs on a shared machine

Each had 8 nodes on a 32-core machine that also ran other work. `1b0df54` and `db22a99` differ only in tests, tools and documents. All but seed 1 had every kind of change.
**No run gave a wrong answer or lost a change, but four broke a promise about progress or waits.**

| commit | seed | cores; highest load average | run | answers judged | worst error; quality | outcome |
|---|---|---|---|---|---|---|
| `0aca6fe` | 124 | 14, shared; 259 | the run that halted on `ceccc6e` | 4,275 | 0.52%; 99.3% | **`PROGRESS`, and `SHORT_WAIT` once** (7.4 s against 5.0). No closing audit, and 3,282 answers unjudged. |
| `ca838c5` | 201 | 14, shared; 130 | 12 faults, mostly of voters; comparisons; 22 backups, 2 restored | 28,653 | 0.61%; 99.1% | Passed. |
| `1b0df54` | 1 | 10; 147 | the standard 30 minutes and 80 planners: 47 faults of 29 kinds | 134,767 | 0.88%; 98.8% | Passed. |
| `db22a99` | 124 | 8; 147 | the run that halted on `ceccc6e` | 11,069 | 0.53%; 99.3% | Passed, but its six minutes ended before `damaged_files`, `rollout` and `pause_one`. |
| `db22a99` | 124 | 8, shared; 572 | just those three faults, for 4 minutes | 8,166 | 0.61%; 99.2% | **`PROGRESS`, and `SHORT_WAIT` four times.** No closing audit, and 1,950 answers unjudged. |
| `db22a99` | 202 | 8, shared; 572 | 12 faults; long tail; comparisons; 33 backups, 2 restored | 57,443 | 0.85%; 99.0% | **`PROGRESS`: 466 refusals, and `SHORT_WAIT` four times.** |
| `db22a99`, with later documents | 1 | 14, shared; 572 | `ChangesIT` | | | **`NO_REFUSAL` and `SHORT_WAIT`,** in its first pause. |

- **The machine stalled for about 70 s** during the last three, until the kernel killed an unrelated process of 43 GB. All of seed 202's failures fall in that time, as do
  three of seed 124's long waits and the pause in which `ChangesIT` failed. None of these runs was repeated.
- **One long wait is not explained by that.** In the first pause of the shorter seed 124, a change took 22 s, and the catalog changed its leader several times. The JVMs were about a minute old,
  and calls had been slow from 2 s before the pause. Other work was probably on those cores. The run's second pause cost 1.1 s.
- **Evening out 72 groups is slow on busy cores.** A node that returns gets its 54 groups back one at a time. Each took about 1.3 s on cores of the run's own, and 6 s at a load of 200, which
  outlasts the harness's four minutes. That broke `PROGRESS` in both failures of seed 124, the second time with the stall. Groups were still moving when each run stopped.

The simulation passed seeds 0 to 499 on 7 nodes and 18 seeds on 48 at `1b0df54`. At `db22a99` it passed seeds 500 to 749, and 10 more on 48.

### Upgrades

Six nodes were given 5 million pairs by 0.3.0 or by `a1c83b5` (0.4.0), and then stopped, or killed with `SIGKILL`. In all four cases `626fcb9` opened them whole: every size and each of 40 exact counts equalled
an independent model's. Tokens and sketch settings carried over, old pins got 410, and the old commands worked. From 0.4.0, so did a key's first answer, an open load and the erased households. Each cluster
was then changed, checked offline, backed up and restored into other groups, and gave the same picks. No upgrade was run under the harness's load.

A leader that was left running on 0.4.0 lost office and was shown as down, while the others took batches and answered. It rejoined once it was restarted.

## Tests that went with the standing sketches

`8be7bde` still has these tests. No limit, seed or workload of the harness or the simulation changed. The simulated solver no longer draws arcs, so a seed now gives another run.

| deleted test | what holds its promise |
|---|---|
| `StandingSketchesTest.warmColdAndPinnedPlansAgreeThroughEveryEvent` | `WarmAnswersTest`, with the same data, targets and budgets. A warm answer comes from the stores' caches and sizes that follow steps, a cold one from model stores and a fresh count, and a pinned one from the stores after they have moved on. Flushes and four sizes of cache take the place of narrow steps and falling budgets. |
| `StandingSketchesTest.everyKindOfReadEqualsTheShards` | `PairCacheTest` compares cached reads with plain ones, and `StoreContract` every kind of question with a model. `WarmAnswersTest` also asks for counts. |
| `StandingSketchesTest.itKeepsWithinItsBudgetAsThatFalls` | A gateway holds nothing between queries but sizes. `QuerySchedulerTest` bounds what it holds during them. |
| `StandingSketchesTest.mostWarmPlansOnEveryoneNeedNoRoundThoughThePairsChange` | Withdrawn: plans make rounds. `PairCacheTest.aListThatIsReadOftenStaysCachedAsItChanges` shows that the shards' cache outlives changes. |
| `StandingSketchesTest.aNarrowTargetGetsItsOwnSketchOnlyOnceItIsUsedAgain` and `afterANarrowStepNothingDeeperIsFilledForAWhile`, `DemandsTest`, `ArcChoiceTest` | Nothing. They tested when to keep a sketch and how deep, and no such choice is left. |
| `VersionedSetTest` | A running plan keeps its snapshot: `PairCacheTest`, `WarmAnswersTest` and `SolverTest.everyAnswerDuringIngestIsOfExactlyItsSnapshot`. |
| `StepTest.narrowedAndMergedStepsHoldExactlyTheChangesOnTheirArc` | `StepTest.mergedStepsHoldExactlyTheirGroupsChanges`. `StoreContract` now wants every step to equal the model's byte for byte, with no cut allowed. |
| `SolverTest.planSucceedsWithoutAShardOnlyFromWhatIsHeldOfTheNewestSnapshot` | `planWithoutAShardIsRefusedByNameEvenIfItWasJustAnswered`, which wants the 503 where that one wanted an answer. `CompletenessIT` now also asks its count once before it kills the shards. |
| the simulation's check of a step's pairs | It was the only check that would notice one group twice in place of another. Each simulated group now adds its own power of two to a step's sums, which shows that on every step. |

### Were the changed tests as strict?

A second reading compared every test that changed after `4be2910` with its earlier form. The harness's code changed only in a comment, and the simulation keeps its limits and seeds.

| test | finding |
|---|---|
| `CatalogFaultTest`, `RollbackIT` | Split, with every assertion kept. |
| `ScenarioTest` | An exact count of polls became an upper bound. It now also wants no hedge, idle or busy, which is what the count stood for. |
| `QuerySchedulerTest` | Its bound on memory became looser by an eighth of the heap, as the plans' share grew. It now also runs with a share below the old one, and fills each share to the byte. |
| `WarmAnswersTest` | It started half as many queries inside others as the test that it replaced. It now starts as many, and checks that it does. |
| `AnswersTest` | Nothing read ahead while the store changed. A new case does, and fails if the other threads read the newest snapshot. |

## The check of 0.5.0

Each run had 8 nodes on 8 cores of its own, of a 32-core virtual machine that ran other work on the rest. Seed 303 shared its cores with another test for its first 80 s.
`d0a7946` is the frozen build. `d4c4056` adds the repair of pruning below, and one of the loader. All but seed 1 had `--planners 20 --think-ms 1000 --changes add,remove,mix,replace,delete,erase`.
The options of the earlier seeds 124 and 202 were not written down, so these follow their descriptions and may differ.

**No run gave a wrong answer, lost a change or failed to recover. Three broke `SHORT_WAIT`, the standard run among them.** None was repeated, and no answer was left unjudged.

| commit | options | faults | answers judged | worst error; quality | outcome |
|---|---|---|---|---|---|
| `a04d4e4` | `--seed 124 --minutes 4 --groups 72 --faults damaged_files,rollout,pause_one` | 6 | 7,248 | 0.60%; 99.3% | **`SHORT_WAIT` once,** 12.4 s against 4.0. A damaged node was whole again within 81 s. |
| `a04d4e4` | `--seed 202 --minutes 9 --long-tail --comparers 2 --restores 2` | 16 | 49,623 | 0.87%; 99.0% | Passed, with 49 finished backups. |
| `a04d4e4` | `--seed 301 --minutes 7 --groups 2 --households 3600000 --comparers 2` | 14 | 20,658 | 0.96%; 99.1% | **`SHORT_WAIT` once,** 4.4 s against 3.7. |
| `d0a7946` | `--seed 1 --minutes 30 --planners 80` | 55 | 83,241 | 0.93%; 98.8% | **`SHORT_WAIT` twice,** 5.7 and 5.6 s against 4.5. |
| `d0a7946` | `--seed 302 --minutes 6 --comparers 2 --restores 1` | 12 | 18,598 | 0.93%; 99.2% | Passed, with 29 finished backups. |
| `d0a7946` | `--seed 303 --minutes 4 --upgrade-from` 0.3.0 | 9 and the upgrade | 7,692 | 0.78%; 99.2% | Passed. |
| `d4c4056` | `--seed 304 --minutes 4 --restores 1` | 10 | 13,998 | 0.57%; 99.2% | Passed, with 18 finished backups. |

Seed 301 was sized for reading ahead: those threads used 20 core-seconds, and 5,483 answers were asked for again at another gateway. At `d0a7946` the simulation passed seeds 1000 to 1299 on 7 nodes, and 10 seeds on 48.

### The long waits

**In seeds 124 and 301, the wait was one of the run's first plans,** sent to cold JVMs 2 s before the first pause. To tell the two causes apart, we ran seed 124's load with no fault for 70 s, and then paused nodes.
With no fault the first plans took up to 10.5 s. The cores were 99% busy, and about two fifths of that was compiling. The three later pauses had no wait over 1.3 s. Seed 301 had no such control.

**In seed 1, both waits were spent at a gateway that nearly all the planners were waiting for.** A planner asks again at once, so the planners collect at the slower gateway. Its waits were about 3 s as each kill began, and the other's were 0.1 to 0.3 s while it was up.
They passed 5 s while the killed node's new JVM started on the same cores. So they grew by under 3 s. The check compares with the p99 of calls that fit between faults, and those gaps last 2 s, so it cannot see a standing queue.

The promise needs spare CPU, and this run had none. But the same seed passed at `1b0df54` on 10 cores, with 134,767 answers. Since then the standing sketches have gone, and a gateway here runs 3 plans at once where it ran 4.
So we put the least back to 4 (`56e4e67`), and ran seed 1 with 80 planners for 14 minutes beside `4be2910`, on 10 cores each. Both kept every promise through 32 faults. **That is not the standard run, which has not passed on 0.5.0.**
The new build answered 46,789 plans and the old one 67,492. The harness's data is small and its questions recur, which suited the standing sketches, so their removal is the likely cause.

### A stalled backup could destroy a finished one

Reading found this, and a test that stalls a backup at each step showed it. If a prune ran just before a backup wrote its list, that list had lost its chunks, and it replaced the list of an earlier backup of the same snapshot.
[Lists now have distinct names](backup.md), and `PruningTest` has the case.

### Upgrades under load

Six nodes of 0.3.0 held about 6 million pairs. Four producers and three planners were at work when the cluster was stopped, or in a second trial killed. `d0a7946` was ready after 30 and 19 s.
All 441 batches that were acknowledged under that load were there, and the 13 that got no answer were absent. Every segment's size and exact count equalled an independent model's. A token and the sketch's seed carried over, and an old pin got 410.

Each cluster then replaced a segment with 2.6 million households and again with 50,000, and erased 98,000 households. Two shard nodes were killed within a second of each change's acknowledgement.
All 1,793 exact counts made meanwhile, pinned or not, were right for their snapshots. We did not confirm that a kill fell between two parts of a snapshot. `CrashTest` does that in one process.

## The check of 0.6.0

Each run had 8 nodes on 8 cores of its own, of a 32-core virtual machine whose load was 100 to 300. Seeds 124 and 301 had the options above.
**No run gave a wrong answer or lost a change. Every one broke `SHORT_WAIT`,** which [stays open](bugs/one-failure-costs-over-three-seconds.md).

| commit | run | faults | answers judged | worst error; quality | outcome |
|---|---|---|---|---|---|
| `9a428e6` | seed 1, standard | 14 | 15,682 | 0.84%; 99.1% | **Twice,** 4.7 and 9.5 s against 4.6. Those are of its first 9 minutes. We then profiled and stopped it, with no closing audit. |
| `9a428e6` | seed 124 | 5 | 8,471 | 0.60%; 99.3% | **Once,** 15.1 s against 4.3, in the first fault. |
| `9a428e6` | seed 301 | 12 | 19,114 | 0.93%; 99.4% | **Once,** 8.4 s against 4.5, in the first fault. |
| `9a428e6` | seed 501: 80 planners, 3 minutes of single kills and pauses | 8 | 12,474 | 0.60%; 99.2% | **Twice,** 10.0 and 7.2 s against 4.9. |
| the same, with up to 8 plans at once | seed 501 | 7 | 14,769 | 0.68%; 99.3% | **Twice,** 4.8 and 5.3 s against 4.7. |
| just before `b938146`, with its change | seed 1, standard | 47 | 81,802 | 0.83%; 99.1% | **Five times,** 6.8 to 8.8 s against 4.7. Every other promise was kept. |

A first start of seed 1 ended before any load, because the harness could not find its nodes under a path with `..` in it. Two trials, of 16 plans at once and of the quick compiler, were stopped before their checks.
Seeds 124 and 301 were not run again, since their cause is not fixed. `restart_without_one` broke nothing in its three turns. Only calls with a timeout of 1 s are judged in it, and none took over 2.1 s, so we did not find the cause of one earlier 4.8 s.

### With cheaper tries of near ties

Each was run once, on 8 cores of its own, while other work kept the machine's load at 75 to 150. `705f585` has the same planner as `a821b09`, and none was run on the planner of `4e5c453`.
**Each broke `SHORT_WAIT` once, and kept every other promise.** No answer was left unjudged.

| commit | run | faults | answers judged | worst error; quality | the long wait |
|---|---|---|---|---|---|
| `a821b09` | seed 1, standard | 44 | 72,627 | 0.74%; 98.9% | **5.3 s against 4.7,** in the last of seven single failures. The other six had at most 4.3 s. |
| `705f585` | seed 301 | 9 | 14,650 | 0.85%; 98.8% | **5.9 s against 4.7,** in the first fault. Its other three single failures had at most 3.7 s. |
| `705f585` | seed 124 | 6 | 7,288 | 0.61%; 99.4% | **14.8 s against 4.1,** in the first fault. Its second pause had 1.4 s. |

In seed 1, plans at that gateway took up to 4.6 s just before the kill, so the wait grew by under 1 s. The cluster then had ten nodes on the 8 cores, and answered about 30 plans a second.
Seed 124's first plans took up to 14.9 s in a trial with no fault at all.

### With the rehearsal

Each was run once on `1b6f3cf4`, on 8 cores of its own, while other work kept the machine's load at about 70 to 220.
**Each broke `SHORT_WAIT`, and kept every other promise.** No answer was left unjudged.

| run | faults | answers judged | worst error; quality | the long waits |
|---|---|---|---|---|
| seed 1, standard | 34 | 49,417 | 0.74%; 99.0% | **In all six single failures,** 4.9 to 9.0 s against 4.9. |
| seed 301 | 12 | 14,443 | 0.94%; 99.6% | **6.4 s against 4.8,** in the first fault. Its other three single failures had at most 3.0 s. |
| seed 124 | 5 | 6,855 | 0.59%; 99.7% | **9.5 s against 4.2,** in the first fault. Its second pause had 1.9 s. |

**Seed 1 did worse than on `a821b09`, and we did not find why.** In its first four single failures it answered 36, 18, 34 and 27 plans a second, where that run had 53, 36, 41 and 42.
The planner has changed more than once since, every restart now rehearses, and the speed of these cores varies with the work on the others. We made no standard run without the rehearsal.
With no fault and no relays, 80 planners on a new cluster got these plans a second, in single runs:

| commit | 0 to 20 s | to 40 s | to 60 s | to 80 s | longest wait |
|---|---|---|---|---|---|
| `627ba79a`, just before the rehearsal | 12 | 38 | 51 | 62 | 11.7 s |
| `1b6f3cf4` | 21 | 39 | 54 | 70 | 7.0 s |

So the rehearsal does not seem to slow a warm node. Before these runs we replayed only the start of a seed 16 times, to compare [the tries](bugs/one-failure-costs-over-three-seconds.md): ten of seed 124, three of 301 and three of seed 1.
One was checked, and broke `SHORT_WAIT` with 17.8 s on `ff0e5e2d`. The others were stopped within two minutes of load. Each whose waits we read had one of over 5 s.

### With and without the rehearsal

The standard run of seed 1 was made twice at the same time on `c5384f33`, each on 8 cores of its own, once with the rehearsal switched off. Other work kept the machine's load at 100 to 140.
**Each broke `SHORT_WAIT`, and kept every other promise.** No answer was left unjudged.

| run | answers judged | worst error; quality | the long waits | whole again after three kinds of restart of all nodes |
|---|---|---|---|---|
| with | 51,065 | 0.82%; 99.0% | **Five,** 4.8 to 10.7 s against 4.8 | 45, 105 and 144 s |
| without | 48,515 | 0.77%; 98.9% | **Four,** 5.5 to 9.4 s against 4.7 | 35, 93 and 117 s |

So the rehearsal was not why seed 1 had got worse, and it did not help it either. It had kept no promise in any run, so it was undone. That leaves the dearer planner and the busy machine as causes.

### The final runs

The standard run of seed 1 was made once on `7ec2c2c3`, on 8 cores of its own, while other work kept the machine's load at about 140 to 270. One change to the planner and one to spare folders came after it.
**It broke `SHORT_WAIT` four times, with 7.6 to 11.2 s against 4.7, and kept every other promise.** It had 36 faults and 47,382 answers, with a worst error of 0.82% and a worst quality of 99.1%. None was left unjudged.

Seeds 124 and 301, and the harness's upgrades under load, were not run on this code. A backup that 0.5.0 had made restored with every size right.

### Nodes that half work

These faults had 4 planners and 200,000 households, and all 8 nodes shared busy cores.

| nodes | seed | faults | outcome |
|---|---|---|---|
| 8 | 401 | `thin_link`, `network_outage`, `lossy_network`, `blocked_calls`, `blocked_leader`, `only_raft_reaches_leader`, and a hung and a failing disk under a gateway that votes | Passed. |
| 8 | 403 | `dropped_packets`, `blocked_leader`, `shards_apart`, `leader_misses_one`, a hung log disk, and two voters' failing disks | Passed. The longest wait was 9.4 s, as packets began to be dropped. |
| 8, on `9a428e6` | 405 | `leader_misses_one` and `only_raft_reaches_leader`, one in each run | **`PROGRESS` in both,** as they should: a node counted as dead, and nothing was answered for 2 minutes. |
| 48 | 402 | none | Stopped, since it could not start at a load of 320. |
| 48 | 402 | `network_outage`, and the start of a block | The outage passed. The harness then stalled and ran out of files, because it searched `/proc` anew for each of thousands of connections. One search now serves all. |
| 48 | 402 | the same | The outage passed. The harness then ran out of heap, since the 600 MiB that we gave the nodes applied to it too. |
| 48 | 402 | 19 faults: `deputies_cut_off`, and every kind above except the outage | Passed, with 4,287 answers. Calls waited up to [27 s](bugs/plans-wait-without-deputies.md) with the deputies cut off from the voters, and 30 s while a gateway's disk hung. Otherwise the longest was 9.4 s. |

The 48 nodes had 72 groups, so hubs and relays, and small heaps and the quick compiler to fit the machine. The draw never cut the deputies off from the shard nodes; an independent test's script did, and passed.

### Were the changed tests as strict?

Every test that changed after `9a428e6` was read by a checker who had written none of them. The harness's limits, seeds and workloads are unchanged. The table has the doubtful ones.

| test | finding |
|---|---|
| `MonitorTokenTest` | As strict. Each case fails without the condition that it guards. Its accepted token moved to `StoppedVotersTokenTest`. |
| `OvertakenQueryTest` | As strict. With 80 MiB it still runs out of heap without its fix. |
| `FencesTest` | Its test of starvation fails without turns. The random run excused starvation when turns are cut short, and no longer does. |
| `ParquetTest` | LZO replaced Brotli as the codec that is refused, in two columns. It now also tries the documented remedy. |
| `LateRequestsIT`, `DigestCaseIT` | They stage an earlier release's digests by a batch in both cases, and nothing showed that this settles neither. `DigestCaseTest` now does. |
| `ReachClientTest` | It checked the wait before a new connection only at its cap. It now checks the least and the slope too. |
| `HistoryIT` | Nothing showed that a plan prints the segment which the empty pins must lack. It now does. |
| `HandoverPolicyTest` | **Looser, on purpose.** Voters that cannot call each other hand over every 10 s, and not every five minutes, since the longer hold left a cluster without answers. The new rate is bounded on both sides, and a slow leader's five minutes are still tested. |
| `NearTieTest` | As strict. Its data and bounds are the same, and only new cases that are expected to fail use 95%. |

## The standard runs with the new planner

Each is `scripts/faults run --minutes 30 --planners 80` on 8 cores of its own, while other work kept the machine's load at 60 to 160.

| seed | commit | calls | p99 between faults, s | longest beside one dead or paused node, s | outcome |
|---|---|---|---|---|---|
| 1 | `d29ef929` | 403,357 | 1.08 | 1.75 | Passed. |
| 124 | `36755ed5` | 409,579 | 1.21 | 4.79 | **`SHORT_WAIT` once,** against a limit of 4.21. Every other promise was kept. |
| 124 | `d0467610`, before its last rebase | 364,486 | 1.21 | 4.73 | **`SHORT_WAIT` once,** against 4.21, at another fault. Every other promise was kept. |

Seed 301 was not run. In the first failure, the leader was paused 2 s after the cluster had recovered from a kill of every node. Eleven cold JVMs answered about 50 questions a second, where warm ones answer over 200.
Most planners had collected at the slower gateway, whose waits were 2.9 s. The call that failed was also pinned 3,569 snapshots back, which added 1.9 s.
That last part was [made cheaper](old-pins.md#many-pins-at-once). The uneven queues remain: a gateway could pass plans to an idler one, which was not built.

In the next run that pause cost 3.5 s. The call that failed was again a pinned plan on a large pool, sent just as a shard node was killed, 2 s after the end of `power_loss_everywhere`. Its cause was not traced.
Other work also ran the machine out of memory for 95 s, but that was a quarter of an hour earlier.

Five minutes of `network_outage`, `dropped_packets` and `lossy_network` ran with 6 planners on shared cores. They **broke `SHORT_WAIT` once,** by a call that lasted through those same 95 s, and kept every other promise.

### With a head start for old pins

[The cause of both failures](uneven-gateways.md#a-head-start-for-old-pins) was an old pin's own work, after a full wait on a cold cluster. Seed 301 has still not been run.

| commit | run | outcome |
|---|---|---|
| `6408511c`, without the change | seed 124, 9 minutes of `skew`, `kill_all` and `pause_one`, to profile it | Passed, with 8 nodes and younger pins. An earlier start lacked `skew`, and was stopped before any load. |
| `87b79a3f` and `cf9c1f52`, with it | seed 124, standard, once each | Neither build could found a cluster, so there was no load. `8a320fbf` mended that. |
| `8a320fbf`, with it | seed 124, standard | Passed. |
