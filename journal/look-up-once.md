# Looking each change up once

**This design is not in the product.** It was built in `34675bc9` and taken out in `7ed9ce7c`, because one wrong bit could reach all three replicas.
The text describes that build. [The last section](#why-it-is-out-and-what-would-bring-it-back) says what it would need. [Direct reads](direct-look-ups.md) have since made each look-up cheaper, with no trust between replicas.

## The problem

All three replicas of a group look up every change, to learn whether it is net. In memory that is 36 to 54% of applying. Once a store outgrows memory
each look-up is a disk read, and those reads limit the cluster. A prototype gave one store only the net changes that another had found, and sent nothing:

| prototype, ns a change | looks up | is told | mean of three |
|---|---|---|---|
| wide 25M, 40 snapshots a second | 364 | 199 | 254 |
| the same, 5 a second | 272 | 151 | 191 |
| deep 25M, 40 a second | 317 | 148 | 204 |
| deep 250M | 454 | 237 | 309 |
| deep 250M from the disk, 1.13 pages a look-up | 13,900 | 400 | 4,900 |

It left out the hard part. All three replicas get a slice at the same moment, and plans wait for the snapshot. If one looks and the others may not wait, its bits
always come too late. If they do wait, a paused node stops the group.

## The design

**Each replica searches a third, and then goes on searching instead of waiting.** It sends its third's bits, searches a sample of the other thirds, and then the rest of
them in steps until their bits have come. The sample is work that it must do anyway, so it covers some of the message's flight. A replica with no peers searches
each change once, as before. That commit's `docs/replication.md` has the rules.

**A bit says whether the pair was there before the snapshot,** and its place depends only on the slice. "Is this change net" would have depended on where a replica
cuts a snapshot into parts, and an order by key on its households' numbers. Both differ between replicas. The store turns the bits into a small sorted
array that stands for all its runs and memtables. `NetChanges` is unchanged and searches that array, so the stored bytes are the same whoever looked.

**Only bits that a replica found for itself are sent,** so a wrong bit has one source. A difference names a pair, and the third replica reads that pair from its rows.
Retiring the sender at once would let one wrong receiver retire both sound replicas.

## The roofline

A slice of *n* changes costs each replica *n* look-ups today. Divided, it costs *n* (1/3 + 2/3 × 1/32), which is 0.354 *n*, and two lone calls of about 0.5 ms each.

| calculated, for one replica and slice | *n* | a look-up | saved | calls | the gain, as a share of applying |
|---|---|---|---|---|---|
| memory, 8 groups, 40 snapshots a second | 6,250 | 165 ns | 0.67 ms | 1 ms | a loss |
| memory, 8 groups, 5 a second | 50,000 | 121 ns | 3.9 ms | 1 ms | 21% |
| disk, 200 groups, 40 a second | 250 | 13.5 µs | 2.2 ms | 1 ms | 34% |
| disk, 200 groups, 5 a second | 2,000 | 13.5 µs | 17 ms | 1 ms | 59% |

Every millisecond by which a peer is later is a millisecond of searching that saves nothing. A third of the second row's look-ups takes only 2 ms, so
a little skew takes most of its gain. On the disk the calls are repaid from 115 changes at 13.5 µs, and from about 230 at the 6.8 µs that this machine showed.
The rule is 200, on a node whose runs exceed half its memory. It decides only who searches, so it cannot change an answer.

## In one process

Three copies of one store took the same slices in turn, on shared cores of an AMD EPYC guest. *Alone* divides the look-ups but never hears from a peer.
*Divided* has its peers' bits in time, and its calls are not counted. For the disk, 250M deep pairs had 150 MiB of heap for each store, and the runs were dropped from the page cache every 4,000 or
5,000 changes. For memory, there were 25M. Each cell gives three runs.

| CPU to apply a change | today | divided | alone |
|---|---|---|---|
| disk, 250 a slice, µs | 7.4, 7.4, 7.7 | 4.5, 4.3, 4.7 | 8.7, 8.5, 8.7 |
| disk, 2,000 a slice, µs | 7.2, 7.9, 8.0 | 4.0, 3.9, 4.0 | 8.0, 8.8, 9.1 |
| the same, pages read | 0.75 | 0.27 | 0.75 |
| memory, 6,250 a slice, ns | 514, 461, 498 | 597, 508, 568 | 846, 776, 806 |
| memory, 50,000 a slice, ns | 399, 450, 304 | 443, 536, 318 | 715, 841, 525 |

Pages fall to 0.36 of today's, which is the roofline. CPU falls only to a half or three fifths. Part of a change's cost is not its look-up, the bits add a
second finding of households and a second sort, and a third as many reads go to the disk together.

**In memory it loses even with free calls,** because those added passes cost as much as the look-ups that they spare. So it is off there.

**A replica with no peers pays 10 to 18% more than today,** in CPU, and 10 to 21% in time.

### Each change by itself

| disk, 250 a slice, as a share of today's | alone: CPU | alone: time | divided: CPU |
|---|---|---|---|
| every share in sixteen steps of 32 or more | 1.31 to 1.39 | 1.60 to 1.65 | 0.62 to 0.70 |
| shares whole unless their bits are expected, and steps that double | 1.12 to 1.23 | 1.13 to 1.32 | 0.58 to 0.62 |
| loops for streams, a reused probe, and households found in batches | 1.13 to 1.17 | 1.15 to 1.21 | 0.58 to 0.62 |

The first lost because each step waits for its own reads. The last is within the noise.

## On a real cluster

Three nodes of every role shared four cores, with one group of 100M deep pairs and heaps of 512 MiB. Each dropped its runs from the page cache every 200 ms.
They took 20,000 changes a second in batches of 2,000, and were measured for 12 s after 22 s. Runs alternated, on one build with the division off and on. Cores leave out the
compilers, the scrub and the dropping.

| ingest alone | off | on |
|---|---|---|
| pages read a second, by applying | 28,500, 29,500, 31,300 | 17,700, 16,700, 17,600 |
| cores for applying | 0.42, 0.45, 0.47 | 0.31, 0.32, 0.31 |
| cores in all | 1.06, 1.15, 1.16 | 1.00, 1.00, 1.07 |
| changes that a replica searched for itself | all | 48% each time |
| acknowledgement p99, ms | 103, 102, 97 | 91, 111, 107 |

| with two planners, two runs each | off | on |
|---|---|---|
| a query's mean wait for its snapshot, ms | 1.9, 4.4 | 0.23, 0.24 |
| plans a second | 2.4, 2.6 | 3.0, 2.9 |
| cores in all | 2.06, 2.09 | 2.15, 2.18 |

Replicas searched 48% and not 35%. They shared cores, so one was often later than another. The calls took back part of the saving.

At 80,000 changes a second the four cores were saturated, and the replicas fell behind either way. Their lags added up to 1,401 and 2,225 snapshots with it off, and
557 and 882 with it on. Cores in all were 2.3 and 2.5 against 2.5 twice, and one run with it on had an acknowledgement p99 of 1.9 s, against 0.2 to 0.35 s in the others. I did not find out why.

## Under faults

The fault harness's data fits in memory, so it never divides a look-up. It was run twice on a build that divides every slice's: on six nodes with four planners, for 3.5 minutes of kills, pauses, flaky links and old and empty disks,
and for 1.5 minutes with every kind of change. Every promise was kept, and no replica differed from another.

## What it costs in safety

Three look-ups were three independent checks. Checksums and the digest reject bits that are damaged or misplaced, and the sample finds a sender that is often wrong. But
**a single wrong bit passes both receivers' samples about 15 times in 16,** and is then applied by all three. Damage on the sender's disk cannot make one, since blocks are checked as they are read. A flipped bit in its heap can, as
in a Bloom filter. A repeated addition or removal that results is found later as damage, in every copy. A dropped change is never found.

A sender that is wrong in a small share of its bits also gets some 30 past each receiver before it is caught. Rebuilding it does not take those back, and the log that could is truncated within seconds.
Having two replicas search every change would close that, and would save a third at most. It was not built.

## Wrong guesses

- That small steps were free, since the same pages are read.
- My first measurement gave today's store 0.54 pages against the others' 0.73. It was opened first, and had built its filters with the whole heap's budget.
- That a third of the look-ups would be a third of the CPU.

## Not measured

Whether keeping to a third of the segments raises the cache's hits: the runs above drop every page. Nor separate machines, production's density, or several groups on a node.

## Why it is out, and what would bring it back

A lone wrong bit is applied by all three replicas 15 times in 16, and nothing can then repair it. Also, with a stale answer planted in `Draft`, `SliceLookUpsTest`
never ended, and the loop was not found. The design gains nothing in memory, so it did not seem worth either risk.

None of these is built, and their costs are calculated:

| way to close the hole | look-ups for each replica, as a share of today's | what it leaves |
|---|---|---|
| A larger sample | 1/3 + 2/3 × the sample | A lone bit still passes, short of a whole sample. |
| Two replicas search each change, and the third takes only bits on which they agree. | 2/3 | Nothing. One wrong replica harms only itself, as today. |
| A bit is a proof. For "present" the sender names the run and page, and for "absent" the receiver searches. | nearly all | Most changes are new pairs, whose absence has no short proof. Runs differ between replicas too. |
| **Log what was dropped, and let merges check it** | about 1/3 | A wrong count until the next merge of that pair's partition. It needs a new stored format. |

The last is the only one that keeps the gain. A change that a peer's bit dropped is stored as an *assertion*: a record that says "present" or "absent" and counts nothing.
Every change is then in every store, whatever its bit said. A merge that reaches a partition's oldest run meets all of a pair's records in order, at no extra read. It already
finds a change that was applied twice, and would find a dropped one too. The newest record is always the truth, so the merge can correct the pair, its size and its degree
instead of refusing. The correction must reach the solvers' sizes, so it would go through the log as a change of its own.

That makes a wrong bit repairable, but answers would be off by a pair meanwhile. Only the second row makes it harmless, so that is the one to build first. It also needs no
sample, no witness and no distrust: a replica whose two peers differ searches for itself.
