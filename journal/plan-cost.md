# Cutting what a plan costs

## The problem

With the machine saturated, the wait is 80 over the plans a second, so CPU is the main number. Release 0.1.0 took about 290
core-ms a plan on wide data against a target of 115, and 580 on deep against 79. A profile of all 24 nodes put half of it in
the shards' answers, an eighth in the solver, and the rest in calls, compiling and the catalog.

In the shards no method had more than a fifth, and that one was waiting for memory. On the test machine a dependent read
of a mapped file takes 276 ns, and a 256-byte page takes 28 ns when many are asked for at once. Copying and checking it takes 40 more.

## How it was measured

A throwaway driver ran the benchmark's mix on four real stores in one process, and summed thread CPU for each class and round.
The machine was shared, and equal runs differed by a quarter, so old and new ran at the same time. Each row is one such
pair, of 100 to 200 plans, and rows cannot be compared with each other. A digest of all the picks showed which steps
changed no answer. [The cluster's figures](../docs/performance.md) are from a quiet machine.

| step | commit | 1B wide, ms | 500M deep, ms | same answers |
|---|---|---|---|---|
| A probe reuses the households that the count before it found. Decoding stops at the range's end. Sketches travel bit-packed. | `6f49f41` | 178 to 133 | | yes |
| That, with the solver's changes below | `c18e16b` | | 264 to 189 | no |
| Prefetch in one tight loop, 48 reads at a time | `fb3e83a` | 107 to 89 | | yes |
| Remember lists' places, and regroup postings by counting | `c8c62e8` | 97 to 97-106, and 92 to 84 | 137 to 107-112 | yes |

The wide pair of 92 to 84 repeated its questions, which flatters a table of remembered places. The others in that row asked
new ones. So the gain there is on deep data, where finding lists had been a sixth of the work.

**The first prefetch was too slow to prefetch.** Java has no prefetch instruction, so a plain load stands in for one. It had about a hundred
instructions of offset arithmetic between two loads, and the processor can look only a few hundred ahead. Queueing page numbers
and loading them in a loop of their own let the waits overlap. I had taken the time in that method for the price of memory.

**Packing had made deep replies larger.** One width for all of a sketch's labels is quick, and right for a shortlist's 12 bits. A
pool's labels are segment numbers of 26 bits. I was not watching bytes, and only a rerun at production's density
showed that a plan's replies had grown from 4.6 to 7.9 MB, and at most to 33. Packing the gaps, with a width for each 32, gives 5.7 and 22.

**Each extra file costs a plan 5 to 11 ms,** since every list is found and opened once in each. That led to
[merging what answers have paid for](merging.md).

## The solver's version 2

| change | why | effect |
|---|---|---|
| The second tier is probed only down to the sizes that could still displace a pick | On a narrow deep pool, 24,000 lists were opened to find nothing | 306 to 166 ms for that class |
| A shortlist read whole proves itself exact if its last gain beats every size outside it | Small data read every row of a long pool to be sure | narrow pools of 150M deep pairs, with the engine's changes: 1,015 to 155 ms |
| A small target's cap grows to fill the budget | A cap of 12 on 2,000 households left the budget unused, and cost a second sketch | not timed alone |
| The validating sample lies next to the reporting one | They then share pages of each list | not timed alone |

### The loser: a smaller sample where sizes are exact

Without a target, each gain is corrected by its segment's exact size, which removes most of the luck. So `789d82e` sampled 0.6
times as many households for those plans. I expected to save a quarter. The wide mix went from about 129 to 122 ms, since opening
lists and counting the picks do not shrink with the sample. Quality fell by 0.2 points. On deep data the luck test failed so
often that broad and narrow pools took 3.3 and 2.8 rounds. `c18e16b` removes it.

## Other paths

| path | before | after | change |
|---|---|---|---|
| exact reach of 100,000 segments | 12.4 s | 2.3 s | An unranked count marks households as they are decoded. |
| sizes at an old snapshot, wide | 15 s | 3 to 4 s | Each row's newest tag is kept, so only the changed rows are read. |

The fault harness's auditor then fell minutes behind: a pinned count of 100 households read every row that had changed in half
an hour. Changed rows are now narrowed to those in the question's lists, where the lists are short. A count of two small
segments, a quarter of the way into a group of 250M wide pairs, went from 730 to 170 ms; on deep data from 40 to 5.

On deep data nearly every row changes within a large run, so an old snapshot there still takes about 5 s.

## What did not help

- A cost model that favours lists won on an idle machine and lost on a busy one, where scattered reads cost more. Once places
  were remembered, three more settings were within the noise of each other.
- A small young generation, to keep new objects in the cache.
- Listing the newly covered rows without a branch, in greedy: 3% of the profile before and after.

## Weighed and not built

| idea | why not |
|---|---|
| A standing sample in the solver, for plans without a target | Those are 72% of plans but under half of the CPU, and at production's degree [it does not fit](standing-sketch.md). |
| One call for equal questions of concurrent plans | About 2 in 20 plans on a gateway would share one, and they are the cheap ones. |
| Each household's position on the heap | It would save about 8%, and triple a store's heap. |
| Validating on the reporting sample | It would save about 5%, and let that sample take part in choosing. |
| Bitmaps for the densest lists | They help only the counts of middling targets, and need a new file format. |

## What is left

All of this took the cluster's plan from 272-314 to 230-246 core-ms on wide data, and from 454-574 to 310 on deep. The target, a tenth of exact
greedy, is about 95. I had expected more on wide data: the shards take 135 ms of a plan there, nearly twice what they take in the driver. I suspect
memory that 32 busy cores share, and the small runs of live ingest, and have not separated the two. The gateways take 42 ms, and calls, the
catalog and the JVMs the rest. In the driver's last profile, waiting for pages, copying and checking them was 23%, decoding 6%, and nothing else over 4%.
So tuning will not close the gap. Plans for a large, middling or small target are 22% of the mix and half of the work, and would need a smaller sample.

With 200 groups in place of 4, the same plans took 280 ms in place of 85, before the last step above. A group then holds so
few of a sample's households that reading their whole rows beats opening 300 lists, and 22M pairs are read in place of 5M.
Each group is also sent the probe's pool, 6 MB a plan in all. That is the cost to attack for a large cluster.
