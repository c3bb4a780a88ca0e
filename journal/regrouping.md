# Regrouping: a second set of groups on the same log

## The problem

Data spreads over at most three nodes a group, and the groups were fixed when a cluster was made. The only way to more was a restore into a new cluster, with the producers stopped, which takes days at production's size.

## The choice

A second set of groups is built beside the first, under numbers of its own (100000, 100001, …), so folders, moves, repair, scrubs and purging treat them like any others. Both sets follow one log. These options were weighed on paper; only the last of each was built.

| question | option | against |
|---|---|---|
| Where the pairs come from | Link the old files, and delete the surplus. | It splits but cannot merge, and the log would carry billions of removals. |
| | Send them through the log, like a restore. | Three more copies of everything, through ten log nodes. |
| | **One builder for each group asks the old replicas for pages of a held snapshot. Repair makes the other two copies.** | The log is kept until the end. |
| How blocks are cut | Gateways write the new number of slices. | Every writer, the block's format and its audits change, and gateways differ for a while. |
| | **Blocks keep the founding slices for good, and their holders cut them again.** | Up to three nodes decode and encode each block. |
| How queries move | Restart each gateway onto the new set, once no older snapshot can be pinned. | The command would take a pin period, an hour by default, and every restart is a cold JVM. |
| | **Each round goes to the set that has its oldest snapshot.** | The old set must follow the log until its pins expire. |
| How a store is filled | Import without look-ups, all under the base's number. | Days and details are keyed by snapshot, and loads and erasures have no such path. |
| | **Apply pages as ordinary snapshots 1, 2, 3, …, and then skip to the base.** | Look-ups. A cluster whose numbers are still small must skip first. |
| The order of pages | By rows, and the dated pairs by lists. | Two paths, and one row can be larger than a message. |
| | **By lists, as a revert reads them.** | In a split, each new group has its parent read all its lists. |

So nothing that writes knows of sets, and the planner does not either. The questions that look back (growth since a pin, a revert's pairs, a snapshot's turnover) choose their set in `Gather`.

The set of the oldest pin has every later snapshot too. So a second regrouping within a pin period drops the set in between, and the cost stays at two sets. A first version kept them all, and had to refuse a fourth.

## Open loads

Staged pairs have no snapshot, so a page cannot give them as of the base. The builder takes them from the log instead, and the regrouping waits until the log has the start of every open load.
Holding the whole log from the request on would have let one forgotten load fill the log nodes, at 370 GB an hour for six hours. So while it waits, the log is held only from the oldest open load that it still has.

## Traps

- **A catalog that loses commits could use a set's number again,** for another count of groups, and open the first attempt's folders. So the base is a snapshot of its own, and such folders are stray.
- **A group with no replica looked like an outage** to readiness, health, the alerts, the count of heaps and the refusal of batches. They all go by the served sets. Back-pressure takes a new replica for one that is joining.
- **A build looked like a stalled copy** after `dead_seconds`, and so did the groups that waited for their turn. Only the one in hand counts, and each page is progress.
- **One lost call held the comparison up for its timeout of ten minutes.** The simulation found that with its fifth seed. A call now gets ten seconds, and as long again as the comparison has taken.

## Waits

A cluster went from 6 nodes and 2 groups to 24 and 8, and back to 2 groups, under the harness's `record` with 4 planners and 3.5 million pairs. Neither run had a wrong answer or a refused plan.
All 24 JVMs shared four cores of a busy machine. These are the longest waits for a plan, in seconds, from one run each:

| | as first built | with `NewSetWarmer` |
|---|---:|---:|
| 6 nodes, at rest | 2.5 | 1.0 |
| while 18 nodes start | 4.4 | 7.6 |
| 24 nodes, at rest | 1.1 | 1.6 |
| regrouping to 8 | 5.8 | 3.1 |
| just after that | 8.0 | 6.2 |
| regrouping to 2 | 3.3 | 3.2 |

**So real processes have not been shown to stay within 3 s more.** The simulation does. The likely cause is that 18 cold JVMs begin to answer at once, on cores that they share.
`NewSetWarmer` repeats some rounds at the new set before it serves. The waits with no regrouping differ as much between the runs, so its gain is not proved.

### With `scripts/measure`

The step `regroup` keeps the benchmark's planners and ingest running through every stage, and then checks the answers:

```sh
NODES=6 scripts/measure D load --shape wide --pairs 40M --seed 40123
WARMUP=15 scripts/measure D regroup:7 --planners 24 --ingest 500k --check-answers 100 --check-seconds 2
```

**Six runs of that on 32 cores gave no waits, since our own limit of 250 s ended each before its report.** We had guessed 185 s, and overlooked that the ingest brings 100M changes to the 40M pairs meanwhile.
Only the stages' lengths were kept. Each run reached 24 nodes and 8 groups, and then 2 groups again. Allow ten minutes a run.

| seconds | `4bcdb63e` | the same with `NewSetWarmer` turned off |
|---|---|---|
| growing to 24 | 13, 20, 14 | 18, 12, 14 |
| regrouping to 8 | 32, 37, 33 | 37, 31, 35 |
| regrouping to 2 | 58, 79, 69 | 74, 123, 98 |
| draining to 6 | 64, and two cut off | all cut off |
| core-seconds that the host held back | 1, 1,054, 482 | 5, 1,808, 1,311 |

**With time enough, the release met the limit.** This is one run of those commands on `db060a35`, on 32 quiet cores. It had no refusal and no broken promise, in 123 checked answers and 64 pinned repeats. The longest wait was 1.2 s over the longest at rest.

| | 6 nodes | growing to 24 | to 8 groups | 8 groups | to 2 groups | 2 groups | draining | 6 nodes |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| seconds | 7 | 16 | 34 | 7 | 79 | 7 | 69 | 7 |
| p99 wait, ms | 275 | 478 | 715 | 981 | 592 | 488 | 738 | 544 |
| longest | 498 | 1,014 | 1,571 | 1,273 | 1,667 | 818 | 1,532 | 814 |

A smaller run came before it: 6 nodes to 12, and 2 groups to 4, with 2M pairs, 2 planners and 10,000 changes a second, on three cores of a busy machine. It had no refusal and no broken promise, in 50 checked answers and 64 pinned repeats.

| ms | 6 nodes | growing | to 4 groups | 4 groups | to 2 groups | 2 groups | draining | 6 nodes |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| p99 wait | 218 | 1,005 | 1,057 | 927 | 854 | 388 | 966 | 316 |
| longest | 247 | 1,635 | **5,266** | 1,165 | 959 | 927 | 2,159 | 498 |

**One plan missed the 3 s, and not at a switch.** It began while four cold builders shared the three cores, and had five rounds and 440,000 pairs, against one or two rounds and under 30,000 in every slow plan before it. So it probably met cold code in the solver too.

Ten minutes of `scripts/faults run --planners 4 --seed 7301 --regroup 9,2,5` on `d3313c96`, on the same three cores, kept every promise through ten faults and eight switches.
Its longest plan outside outages and floods, 4.3 s, was exact and pinned, and ran beside two builds and a node's start. An earlier such run had broken `SHORT_WAIT` once. We did not find its record, so that is not explained.

Neither run points at the switch, so nothing was changed there. By reading, the warmer leaves the new replicas' serving of steps cold, and need not reach all three replicas of a group.

### Many groups

Four idle nodes with 300,000 pairs went from 4 groups to 200 in 90 s, and back in about as long. The plan was the same each time.

## Left out

- A builder that restarts begins its group again. At production's size that can cost hours.
- The comparison covers sizes, population, erasures and details, and not days or single pairs. `ExportTest` compares those.
- Replicas that catch up from different places each have the log's blocks cut again, since only the last 64 MB of cuts are kept.

## Deputies of a cluster that grows

Deputies came from the founders' file, so a cluster that grew from seven nodes to 1,000 had none. Each node now adds to the founders' deputies from the members in its view, by the same rule.
Naming them in the catalog would have needed a command and a leader's decision. Without that, nodes disagree until they have the same view. That does no harm, since every log node now serves a deputy's calls.

A node knows only the founders' deputies until the catalog has answered it once. So when a grown cluster starts all at once, every node makes its first calls to the voters. That was not measured at size.
