# Refusing at once

## The problem

In a flood, two thirds of the refusals took 7.5 s. A query joined the solver's queue however long that was, and was refused once two thirds of its time had gone. The same rule refused a plan after 20 s that would have ended in 21.
And while the voters waited for a dead node, each request waited its whole 30 s for a 503.

## The choice

**A queue knows its pace,** from the gaps between its admissions while others waited, over the last 10 s. A query that this pace would not start in time is refused as it arrives, before it waits for a snapshot.
0.3.0 also refused by pace, but only near the deadline.

| so that it does not refuse | it |
|---|---|
| after an election | leaves out the longest gap, and has no pace while nothing has moved |
| the promised planners, on cold JVMs or during a fault | never judges a query with fewer than 80 before it |
| a query behind a missing group | asks the roll call first |
| late, for the noise of the pace | wants a fifth of the time to spare from a newcomer, and none afterwards |
| while another gateway has room | passes the query to one, and then to none for a second if that refuses too |

**`Retry-After` spreads the refused** at 200 a second, up to 10 s. The late refusals had been what kept a flood cheap. Once all those turns are taken, a refusal is held for 0.4 s, which slows clients that ignore the header.

**The catalog counts as halted** once its voters have named a node that they wait for, and still wait 5 s later. Requests then get 503 as they do without a majority, until the first answer of the catalog.

| option, not built | against |
|---|---|
| A shorter queue for as long as any query is refused | One passing refusal would keep 800 planners refused for good, though their waits fit. |
| The newest query first | It starves the oldest, at ordinary load too. |
| Every long election counts as a halt | A client would be refused by a fault that it is promised not to notice. |

## Figures

Six nodes and all clients on three cores of a busy machine, 4M pairs, 3,000 planners for about 25 s. Each row is one run, and the same cluster gave 22 to 42 plans a second to 24 planners. The waits are of refusals sent after the flood's first 8 s.

| build | clients obey `Retry-After`: plans/s | median, p90 in s | they wait 1 s: plans/s | median, p90 in s |
|---|---|---|---|---|
| before | 22 | 7.4, 8.0 | 29 | 7.1, 7.9 |
| refused in the queue † | 24 | 0.5, 3.7 | 20 | 0.7, 2.7 |
| and before the snapshot | 26 | 0.15, 0.5 | 16 | 0.2, 1.1 |
| and rarer pings, and a pause of 0.6 s | 27 | 0.35, 1.1 | 23 | 1.1, 1.8 |

† Of all refusals. The pause was then cut to 0.4 s, to keep within a second.

500 planners who all used one gateway of two were answered at 29 a second, within 25 s, and none was refused.

**What is still late.** In a flood's first seconds the pace is the calm one, so some queries are let in and refused seconds later. Clients that ignore `Retry-After` cost a fifth of the answers here, where they share the nodes' cores.

## A wrong guess

I took passing a query on to be cheap. Each one that waited at another gateway pinged it every 50 ms. The pauses now double, up to a second.
