# How a shard stores its pairs

## The problem

Candidate lists need a segment's households, small targets need a household's segments, and a sample
must cost its own size in a 5B-pair shard. Pairs arrive in any order, with repeats, and any snapshot of
the last hour can be asked for.

## Decisions

**Shards hold numbers, not names.** A deep test shard has about as many names as pairs. With a
dictionary in each run, every merge renumbers segments and every reply must be re-keyed by a 128-bit
fingerprint. With one numbering for the cluster, a run is a sparse matrix of ints. This was decided on
paper; `segment-numbers.md` has what the dictionary costs. The price turned up later: a prefix pool
has to reach the shards as a bitmap, which is megabytes on deep data. With many groups the solver now
asks for unfiltered rows and filters them itself (`PoolFilter`).

**A group, not a shard, is the unit.** A 2,000-segment shortlist in 600 stores of 8 runs would be 10M
list look-ups at about 1 µs each. In 4 groups it is 64,000.

**One hash order for every seed.** The choice looked like hash order (any threshold is a prefix, but a
new seed rewrites everything) against a fixed order with an index for each spec (cheap rollouts,
scattered reads). A seed that *rotates* one hash has the good half of both, so neither was built. What it
gives up: two seeds' samples are disjoint or overlapping arcs of one order, not independent draws. For
the small arcs of large data they are nearly always disjoint.

**Repeats are removed on arrival.** It costs a look-up in each older run, but counts then add across
runs, and exact segment sizes are just list lengths. `standing-sizes.md` depends on that.

**Only rows carry first snapshots.** Tagging postings too would have cost about 12 more bits a pair.
A run that straddles the wanted snapshot is read by rows instead. For the newest snapshots that run is
small. For an old pinned one it can be the largest, which is why those are slower.

**Every read checks its page.** Checking at open and in a scrub would leave a window in which a damaged
page gives a wrong answer. Checking always also makes restarts quick and merges safe for free. It is the
largest single cost of a query, about a fifth to a quarter, though most of that is the wait for memory
that any read would have.

## Tuning, on 1B wide pairs in 4 groups

Thread CPU for a plan, mean of the twelve classes, in one process. The machine was oversubscribed
throughout (load 40 to 130), so steps under 10% are within the noise.

| step | core-ms |
|---|---|
| first version | 245 |
| counting with a bitmap instead of a hash map; galloping to a list's chunk | 242 |
| huge pages for the heap; prefetching scattered pages | 186 |
| list costs recalibrated from 270 to 900 ns (191 for the old ones in the same run) | 176 |
| planner checks added for hidden segments (`accuracy.md`); 256-byte pages | 212 |
| rows capped by bitmap; look-ups shared within a request; rare targets found by fingerprint | 185 |

A 0.01% target went from 118 to 28 core-ms in the last step.

| CRC32C and copy of one page | 252 bytes | 508 bytes |
|---|---|---|
| ns | 15 | 47 |

Writing files in 2 MB pieces makes Linux map them with huge pages: a dependent random read took 267 and
313 ns, against 330 and 464.

## Wrong guesses

- I expected 20 to 100 ms a plan. Opening a list touches about five pages, and I had counted one.
- Prefetching barely moved the share of page loads (30% before, 31% with the prefetches counted).
  The gain in that step is probably the huge pages'.
- The membership loop ran at 2 to 3.5 ns a household, and I blamed its branch-free store. A version
  that builds a mask first took 1.8 to 2.3 ns against 2.0 to 2.2, so it is the cache, and the fix was
  to test fewer households.
- The choice between rows and lists weighed a one-off cost against one piece of the arc. A narrow
  pool on deep data then read 155M of 250M pairs by rows. It now switches once rows have cost as much
  as finding the lists.
