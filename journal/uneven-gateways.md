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

The next try should compare how long each queue's oldest plan has waited, and be judged by the fault run itself, which this one was not.
