# Dear plans on deep data

## The problem

With 80 planners on 200M deep pairs, the median wait was 0.45 s and the p99 over 30 s. A gateway's gauges showed why: 34 plans waited in the queue for large queries, two ran there, and
the queue for plans was empty. An ordinary screen passed 64 MiB, so about a third of the plans dropped their work, queued, and began again. The same plans cost 253 core-ms in one process without
ingest, and 1,108 on the cluster.

## The queue

| option | verdict |
|---|---|
| One queue in order of arrival | It gives the best p99, but a plan of ten seconds then holds up cheap ones. Not built. |
| Wait for more memory, and not start again | The pool would have to keep 512 MiB free for the oldest plan, which is over half of it. Not built. |
| A limit that follows the mean plan | If every plan is dear, a cheap one waits behind them all. Not built. |
| Raise the limit to 160 MiB, give memory back between rounds, and let slow plans keep half of the places | Chosen. |

Afterwards the large queue was empty when sampled, and the p99 was 2.9 times the median on a saturated six-node cluster. It had been 36 to 100 times.

## What a plan reads

These are the benchmark's first 120 or 200 questions in one process over six groups, on 600M deep, 600M wide and 400M flat pairs. The machine was too busy to time small gains, so we compare
the MB that the groups send for a plan. No row changed the worst quality by more than 0.7 points, and none went under 98.1%.

| change | deep | wide | flat | kept |
|---|---|---|---|---|
| none | 6.60 | 2.27 | 18.1 | |
| No nomination by rows | 4.86 | 2.24 | 19.6 | yes |
| *Each of the rest is added to that one* | | | | |
| No rows for first steps that can have no rival | 4.57 | 2.23 | 18.4 | yes |
| The same, and 6 hits a step in place of 8 | 4.28 | 2.14 | 19.1 | no: the dearest flat plans grew by a sixth |
| A shortlist of 4`k`, not 8`k` | 5.08 | 3.23 | 22.1 | no |
| Only the pilot's close contenders, and a third of the rivals | 5.45 | 2.57 | 22.2 | no |
| Half the sample | 4.81 | 1.85 | 19.5 | no: lower bars bring more rivals, and more lists to look up |
| A first cap of 64 mean rows, not 16 | 5.36 | 2.24 | 20.3 | no |

Nomination read a full screen's rows to choose the first shortlist, and then tripled the next screen. Scouting, which came later, does that job with a fifth of the rows.
The losing rows were switches in a scratch copy, and were never committed.

## The solver's own work

None of these changes an answer. Each figure is its share of a profile before the change, and so the most that it can have gained.

| change | share |
|---|---|
| A screen's rows are counted once, at its end. Each page used to save and restore every sum so far. | 16% of a deep plan at the solver |
| Greedy drops covered columns in bulk before it queues them, and compares the names of one-household columns once | 6%, and 10% with names in a real dictionary |
| The size table marks its million largest segments too, and keeps no bound for each block | 7% to 9%, and one cache miss of each change |
| A solver applies the parts of a step without adding them up | 12% of a one-core gateway's Java time |
| A standing sketch's saving counts the groups and the network. At one plan a second, it had been judged not to pay. | not measured alone |

The count alone took a deep plan from 332 to 293 core-ms, shards included, in one pair of runs on a busy machine.

## What is left

A plan of 300 picks on deep data still reads about 4M pairs of rows and 4M of columns. The rows follow from the rule: some eight households for each step, of 3,333 segments each.
On flat data, a small `k` must tell 40,000 near-equal segments apart, and reads 60M pairs. Reading their columns on a part of the sample first might cut that to a third.
A pool of a few million segments is seldom sent to the groups, so most of its rows' pairs are thrown away.

## Wrong guesses

- I expected plans that wait together to gain by sharing a snapshot. They have few reads in common, and the store's cache now follows ingest.
- I expected a smaller sample to pay on wide data, where the overfit is a third of its limit.
- I thought that late steps could be screened more coarsely when little is left uncovered. But one rival at an early step can replace hundreds of late picks.
