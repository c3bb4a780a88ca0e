# Expiry

Memberships often last 30 days, and nothing removed them. After 45 simulated days a feed counted 145,077 households for 103,718.
The goals were a change at most a third dearer and 1.5 more bytes a pair in segments that expire, no cost elsewhere, and a thirtieth of 2B pairs expired in an hour while the plans' p99 grows by half at most.

**The goal for bytes is missed: days take 2.4 to 2.8.** Nothing was run at 2B pairs. Only the chosen designs and three paces of the sweep were built. The other options were judged on paper.

## Where the days are

| option | for | against |
|---|---|---|
| A hidden segment for each segment and day | Pins, mending and backups come free. | It doubles every cost, and a renewal must find the old day. |
| The day inside each record of lists and rows | About 1.3 bytes a pair (calculated). | A record has 63 bits and none to spare. Every merge and reader would change, also for pairs that never expire. |
| A tree for each day | Expiring is dropping a tree. | A daily refresh is stored 30 times, and a due pair must be sought in all the later trees. |
| Days without keys, in the order of a list | Under a byte a pair (calculated). | Each merge must read the lists of one exact snapshot. A slip shifts days to other pairs, and so deletes data. |
| **A third tree, of keys and days** | Readers do not change. Runs, partitions, merges, scrubs and copies are reused, as a day is only a trailer of a block. | The keys are stored a third time. |

No day is looked up. An add *raises* the day, and the look-up that it gets anyway says whether the pair is new, in which case it *sets* it.
That makes a late batch right in both cases: a new pair takes the old day, and a pair that a new rule dated today keeps today.

A backup needs the days of its snapshot, and so will a revert. Undoing needs old values, and so a look-up. Instead each generation's days stay in their own run until the horizon passes, and a reader leaves the later ones out.
`LsmStore.readDays` gives them for any snapshot that can be pinned. A household that had been erased since [at first lost its days there](bugs/erasure-takes-days-from-pinned-snapshots.md).

A new rule first seemed to need only a floor in the catalog. That is wrong when a rule is ended and set again, since old records survive, and nested rules would need a history of floors. A header for each segment replaced it.
A test then showed that an ended rule freed no space, as one header never made a merge due. A run's summary now counts about how many records its headers void.

One store, one thread, a quarter of the households of 40M generated pairs. Each of 30 days sends a random twentieth of them, so half of the 14.7M rows repeat a pair. Three runs of each, in turn.

| | wide | wide, dated | deep | deep, dated |
|---|---|---|---|---|
| applying, ns a row | 438, 404, 399 | 485, 481, 523 | 419, 391, 342 | 481, 493, 469 |
| flushes and merges | 68, 46, 47 | 196, 192, 209 | 57, 37, 34 | 187, 194, 184 |
| bytes a pair | 4.39 | 4.51 + 2.77 | 3.05 | 3.17 + 2.40 |
| a sweep, ns a pair | | 86, 64, 62 | | 102, 75, 84 |

So the store alone is 35% to 74% dearer. About 0.7 bytes are the day, and the rest is the key, since these segments have six pairs each in a group. Only days without keys, or inside the records, would meet the goal.

On three nodes and four cores, loads of 5M scattered pairs went in turn under a rule and under none. These are all the nodes' µs a row, in two clusters, without each one's first loads.

| | no rule | a rule |
|---|---|---|
| new pairs | 3.61, 3.61, 2.61, 2.36; 4.05, 3.35, 2.10, 2.95 | 4.20, 5.17, 3.06, 2.94; 4.07, 4.27, 2.63, 3.21 |
| the same again | 2.32, 2.29, 2.62; 2.79, 2.79, 2.72 | 2.60, 2.78, 2.41; 2.90, 2.77, 2.97 |

That is 20% more for new pairs in all, 43% in the worst turn, and 6% for repeats. Segments under no rule write no day, which tests check. They were not timed against the build before.

## Who knows the rules

Only gateways know names. Giving replicas a list of covered segments would make every new name a change of its own. So the gateway marks the rows, and states the digest of the rules and the date that it went by. The catalog refuses old terms, and the gateway dates the batch again without troubling its client.

A segment may get its name and its first pairs while a rule is on its way. Those pairs have no day, and the sweep that follows every rule dates them. So the race can only keep a pair longer.

## The date

A date that is behind deletes data too: after ten days of outage, a batch that took the catalog's old date would expire ten days early. So the leader does not merely advance the date. A gateway has the voters' word, at most a second old and never past their midnight, before it dates anything.

The median of the voters' days would stay available with one down and one wrong, but could then be behind. So a majority must show the same day, or there is none. The date may go back, or one mistake on most voters would drop every dated batch for good. A jump ahead [waits for an operator](date-jumps.md).

## The pace of a sweep

Replicas find what is due by reading all the days, daily. An index by day would spare that, and cost as many bytes again.

Three nodes on four cores of a busy machine, 27M pairs, a thirtieth due, and two planners back to back. The times are noisy, and the last two rows were cut short by the trial's time limit.

| pairs a node in a block | rest, against the block's time | the sweep, s | plans' p99 before, ms | during |
|---|---|---|---|---|
| 250,000 (`976756fb`) | 1 | 14, 12, 12 | 36, 44, 40 | 93, 70, 74 |
| 30,000 | 4 | 253 | 173 | 123 |
| **60,000** | 3 | 113, 99 | 73, 119 | 108, 110 |

Small blocks alone would take production over a day, so they grow with the pairs under rules. 2B pairs on 24 nodes take about 4,000 blocks, which is half an hour at 0.2 s a block and the longest rest (calculated).

## Checks

`DaysTest` follows a plain model through 120 days, with restarts and old snapshots, and crashes inside snapshots. Its first failures were the model's, which forgot the day of a pair that a replacement kept.
One seed in 20 then found that a segment which was empty when its rule ended kept its header, and so showed a day for later pairs. No pair could expire by it, since a new rule dates those anew.
The harness with `--expiry` kept every promise through 201 days and 15 faults, with one clock always 40 days wrong, and through 104 more with backups and a restore.
