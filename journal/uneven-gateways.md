# Planners collect at the slower gateway

## The problem

[The standard fault run](fault-tests.md#the-standard-runs-with-the-new-planner) failed twice with seed 124, each time by one call and by half a second. Both came just after every node had restarted.
One gateway then answered in 2.6 to 2.9 s, and in the second run the other answered in 0.3. A planner that asks any gateway spends most of its time at the slower one, so the queue there takes many seconds to drain.
`ReachClient` avoids that among its own calls, but separate clients do not.

## What was tried

In `6483e62f`, a gateway with four or more plans waiting asked one other for its queue's length every 50 ms. It passed a plan on if that was shorter by four.

Seven nodes with two gateways held 20M wide pairs on eight cores, with no ingest. Eighty planners chose a gateway at random for each plan. From the 28th second, one gateway was held to one core.
The builds ran in turn, each from a restart. Only the answers' status and length were checked.

| | without: plans a second | p99, s | with: plans a second | p99, s |
|---|---|---|---|---|
| the first 12 s | 43, 46, 51 | 3.4, 3.0, 3.2 | 41, 43, 55 | 4.6, 4.2, 3.1 |
| equal gateways | 62, 61, 72 | 1.8, 1.9, 1.7 | 59, 59, 73 | 2.1, 1.9, 1.6 |
| one slow gateway | 27, 30, 34 | 7.4, 6.1, 5.2 | 63, 69, 75 | 4.8, 6.2, 5.4 |

## Why it is out

It more than doubled the plans beside a slow gateway. But it did not shorten the p99, and two of three cold starts were worse, which is the case that it was for.
Equal queues are not equal waits: the slow gateway kept as many plans as the quick one. That was my wrong guess.

## The crowded gateway was not the slow one

That was a second wrong guess. These are the plans of the second failed run, by when they were sent. The node was killed at 1,173 s.

| seconds | crowded gateway: plans | median of the unpinned, s | other gateway: plans | median, s |
|---|---|---|---|---|
| 1,168 to 1,170 | 27 | 4.2 | 0 | |
| 1,172 to 1,174 | 44 | 2.8 | 10 | 0.3 |
| 1,180 to 1,182 | 85 | 1.6 | 43 | 0.3 |
| 1,188 to 1,190 | 122 | 0.8 | 63 | 0.5 |

The crowded one had listened half a second sooner, so it caught all 80 planners, and each stays for about 40 calls. It then answered most of the plans.
The queue is long because the whole machine is cold for about 20 s. In a like restart, the compilers took a third of the busy cores, and passing plans to a second cold JVM adds to their work. So comparing the queues' waits was not built.

## A head start for old pins

Unpinned plans took at most 3.5 s in those seconds. Both calls that failed were pinned thousands of snapshots back, and had the whole catalog as their pool. They waited a full turn, and then ran for 2 s more than others.
The second had to take back 2M new segments. Even on warm nodes such plans had a median of 1.47 s, against 0.72.

| option | verdict |
|---|---|
| All pins go first | Not built. A fifth of the plans are pinned, so the others would wait a quarter longer (calculated), and could starve. |
| Count a pin's sizes while it waits | Not built. A waiting plan would hold a table of sizes with no reservation. |
| **A pin moves ahead by 1 ms for each later snapshot, up to 1.5 s** | Chosen. Its extra work overlaps the wait that others have. The two numbers come from these two calls, and no others were tried. |

This moves waits and saves no work. A cold cluster still answers about a quarter as many plans as a warm one, so the margin stays under a second.

## Ten times the planners

On 24 nodes, 800 planners waited up to 41 s, with 445 refusals. We suspected uneven queues, or the rule that shortens deadlines in a flood.
But that cluster was no longer answering its 115 plans a second. With 80 planners it gave 34 to 58 in the three steps before, and with 64 it gave 31 in the step after, while other tenants took the host's cores.
The crowd got 24 a second, at which 800 planners must wait 34 s in any order. A long queue refuses a plan after 20 s, and the client then asks again.

These are single runs in turn, on seven nodes with 10M wide pairs and no ingest. Other work shared their four cores.

| planners | plans a second | median, s | longest, s | refusals |
|---|---|---|---|---|
| 20 | 9.1 | 1.4 | 12 | 0 |
| 200 | 12.4 | 13 | 24 | 0 |
| 20 | 5.7 | 2.7 | 15 | 0 |
| 800 | 9.4 | 52 | 89 | 1,540 |

So a crowd did not lower the rate here, within much noise, and nothing was changed. **That does not show that 24 nodes meet the goal,** which needs a run on a quiet machine.
