# Plans wait in one order of arrival

## The problem

A plan that passed 160 MiB or a second of processor time moved to a queue for large queries. If that had no room, the plan dropped its work and [started again](dear-plans.md).
Planners who ask back to back collect in the slower of two queues. On 250M flat pairs 4% of plans moved, and a run's eight longest waits had all started again.

## Options

| option | verdict |
|---|---|
| Raise the limits again | Not built. It moves the tail to larger data. |
| Plans of up to 320 MiB wait to grow, and the oldest may overdraw. Larger ones still move, and the youngest starts again if all are stuck. | Prototyped on `57980ba2`, and never committed. It keeps both mechanisms, and its tests had to allow 320 MiB more at the peak. |
| Reserve 512 MiB for every plan | Not built. Two would run at once. |
| Every plan waits to grow, and the pool keeps 512 MiB free for the oldest | Chosen, in `c2ceb58d`. |

Waiting with memory held can deadlock, and the headroom is what prevents it. The oldest plan can always reach the most that a plan may hold, so it ends. The next oldest's memory then counts toward the headroom, which frees as much for the others.
The headroom is the pool's and not the queue's, because requests hold memory in the same pool while they wait for the solver.

I had turned this down before, since 512 MiB is nearly half of the pool. But the queue for large queries had a share of 448 MiB, so the total is about the same. Plans besides the oldest now share 448 MiB, where small plans had 672.

| question | choice | why |
|---|---|---|
| May other classes use the headroom? | Only the oldest request of each | Otherwise two batches could fill the rest of a small pool, and wait for each other. |
| What if the pool is under 1,024 MiB? | Half of it is headroom. | Keeping all 512 MiB would run one plan at a time on a node whose households take much of its heap. |
| What if the oldest plan is then stuck? | It gets 429 after a second, or 413 at once if it needs more than the pool. | The plans behind it need no more than the headroom, and go on. Passing the pool's limit could end the node. |
| What about slow queries? | After a second of processor time, up to eight give up their places, and keep their memory. | Four dear plans would otherwise hold up all cheap ones. |
| What about proofs? | Their own two places, 16 waiting, a twelfth of the heap, and no headroom | They can run until their timeout. The three shares fit the default pool together, so a proof within its share takes nothing from plans. A larger one gets 429 when a plan lacks its memory. |

`PlanMixTest` runs seeded mixes of a thousand plans that grow, shrink, fail and time out, with heaps from 64 MiB to 4 GiB. Each must end after one run, within the headroom plus the others' share, and leave nothing held.

## Measurements

The prototype had one gateway and one shard node, 250M flat pairs and 60 planners. Its first two runs were of a draft in which no plan moved.

| | p99, s | median, s | plans a second |
|---|---|---|---|
| two queues | 16.2, 15.2, 19.4 | 5.3, 5.2, 5.2 | 10.4 in the last run |
| prototype | 8.8, 8.7, 9.9 | 5.9, 5.7, 6.7 | 8.8 in the last run |

The change itself ran in turn with its parent, on one node with four cores of a very busy machine, 150M flat pairs and 60 planners, for 35 s after 15 s of warm-up. Nothing was refused.

| | p99, s | median, s | plans a second |
|---|---|---|---|
| two queues | 10.6, 9.6, 11.6 | 5.9, 5.5, 6.6 | 9.8, 10.4, 8.9 |
| one order | 10.3, 10.3, 11.4 | 5.8, 5.8, 6.2 | 10.1, 10.5, 9.3 |

**That shows no gain and no cost.** I expected the prototype's gain. But two queues had no long tail here to remove, probably because this data is smaller, the planner is newer, and the node's heap is larger. I did not count the plans that moved.

A burst of 80 plans went to one node with 2,400 unrelated segments and 18.6M pairs, as [when 0.6.0 refused some](bugs/test-of-overlaps-slows-bursts.md). Cells have the longest wait in seconds. Both later builds have the new planner, **which is what makes the difference.**

| cores | picks | 0.6.0 | two queues | one order |
|---|---|---|---|---|
| 3 | 100 | 12.5, 9.3, 12.1 | 3.1, 2.5, 3.3 | 2.5, 2.1, 3.1 |
| 3 | 300 | 6.8, 5.7, 6.4 | 4.7, 4.8, 5.6 | 4.8, 4.1, 5.2 |
| 1 | 100 | 20.8, and **26 got 429** | not run | 9.0 |
| 1 | 300 | 13.8 | not run | 8.1 |

In one run, 200 proofs came at once to a node with four cores. 18 were answered and the rest got 429. Plans asked meanwhile took 0.06 s at the median and 0.16 s at most, against 0.05 and 0.08 s alone.

## The price

A plan that needs more than the others' share waits until it is the oldest, and nobody starts meanwhile. So many very large plans now delay cheap ones, which used to pass them.
