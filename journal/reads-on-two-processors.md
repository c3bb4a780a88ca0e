# Reads, merges and caches on two processors

The aim was [still](bitmaps-and-pieces.md) two thirds of 0.8.0's CPU for the same requests at 200M pairs, and two fifths at 2B. **The first is met with AVX-512, and the second is far off.** No stored byte and no message changed.

## How it was measured

The planner's requests to one group of five were replayed against several builds in turn, in one process, during the benchmark's live changes, and timed by thread CPU. Every reply was equal but for its count of scanned pairs.
The tools, with each constant as a switch, are in `98af4e79`, in the history. Each figure is one run, and differences under 3% are noise.

**The earlier ratios were all of a Xeon with AVX-512. The whole benchmark runs on an EPYC with only AVX2, and nobody had replayed there.** On it the vector filter and the vector decoder gained nothing over their scalar twins (1.00 to 1.02 and 0.98 to 1.02).
With vector merges, the store there was only 1.19 times cheaper than 0.8.0 at 200M, and 1.25 at 2B; with the new constants too, 1.20 and 1.32. Up to 17 such processes shared 32 virtual cores.

## Result

These are on the Xeon, whose other cores were overloaded. The seeds were not those of the EPYC's runs, but the rule for keeping lists whole was chosen on the first row's.

| times cheaper than 0.8.0 | before | now |
|---|---|---|
| **wide 200M** | 1.55, 1.55, 1.55 | **1.62, 1.65, 1.63** |
| **wide 2B** | 1.52, 1.54, 1.56 | **1.58, 1.56, 1.58** |
| the same, new targets | 2.04 | 2.11 |
| wide 200M, on a node of one core | 1.39 | **2.26** |
| wide 2B, on such a node | 1.40 | **1.88** |
| deep 400M, for one of 600 shards, with small caches | 1.16 | 1.22 |
| deep 6.1B, the same, without changes | 1.42 | 1.37 |

The planner asks other things than when the ratios were 1.39 and 1.78, which is the likely reason that "before" differs from those. A scanned pair now costs 9 ns at 200M and 11 at 2B, against a goal of 2.
At 200M, applying a change took 428 ns against 439, and flushing and merging 77 against 115.

| pages of 4 KiB that a plan reads from a disk, after as many other plans | 0.8.0 | before | now |
|---|---|---|---|
| deep 400M | 262 | 250 | 196 |
| deep 6.1B, in 4 GiB | 996 | 1,121 | 1,012 |

At 400M the new costs choose rows more often, and so scan twice the pairs in fewer pages.

## Each change

**A node of few cores now has the full caches** until its runs exceed half its memory. It had a third of them for the sake of its page cache, even when everything fitted there. That is the gain of the one-core rows, and costs such a node up to 230 MB more of its heap.

| times cheaper, on the EPYC | 200M | 2B |
|---|---|---|
| Merge with vectors | 1.03 | 1.02 |
| A list or row that is not cached is reckoned at 2.5 µs, and not 0.8 and 1.2 | 1.00 | 1.07 |
| Pieces of 64 to 128 pairs, and not twice that | 0.99 | 1.04 |
| Keep a list whole only if half of it is wanted, and not a quarter | 1.00 | 1.03 |

**The last row was a mistake as it stood.** On the Xeon at 200M it cost 7%, and keeping a list of which a sixteenth is wanted gained 4%. So the share now goes from a sixteenth, where the cache could hold the whole store, to a half. The final build was not replayed on the EPYC.

**Merging** takes a vector from each side, reverses one, and keeps the lower lanes. Those are the next records, and a bitonic network sorts them while the next loads go on. Twins are dropped by compressing.

| ns a record, alone on the Xeon | scalar | AVX-512 | AVX2 |
|---|---|---|---|
| merging equal sides | 2.9 | 1.5 | 2.4 |
| the same, when a tenth cancel | 4.8 | 1.6 | 3.7 |
| encoding a block | 3.6 to 5.2 | 2.0 to 3.6 | 5.2 to 6.9, so not used |

On the EPYC, applying a change fell from 379 to 360 ns at 200M, and flushing and merging from 226 to 189. At 2B they fell from 539 to 509, and from 180 to 148. That is 9% of both.

**Encoding** joins neighbouring codes with vectors for as long as they fit a word, so that the serial loop has a half to a sixteenth as many. It writes the same bytes.

**Decoding** found the ones of the unary lengths by compressing, which was 9% of the EPYC's time at 2B. AVX2 now takes them from a table, and any decoder stops at the range's end. With AVX2 on the Xeon, a block takes about 270 ns against 300, and a part of one 210 against 280.

## What lost

| times cheaper, on the EPYC | 200M | 2B | |
|---|---|---|---|
| Twice the heap for cached lists | 1.04 | 1.08 | It would take the heap's slack. So packing entries into 16 bits, which also adds a pass, was not built. |
| 2.5 times for lists and twice for bitmaps, before the new constants | 1.03 | 1.28 | The same. |
| Give the lists two thirds of the rows' cache | 0.86 | 1.03 | |
| Three runs in a partition, and not five | 1.05 | 1.08 | At 200M a change then took 560 ns against 549. At 2B even four runs made it 963 against 657, over 28M changes. |
| Pieces of 32 to 64 pairs; up to 8, 16 or 64 of them in a read | 0.98 to 1.01 | 0.97 to 1.02 | |
| Bitmaps from one household in 12, or in 48 | 0.96 to 1.00 | 0.96 to 1.02 | |
| Batches a quarter as large, or four times | 0.98 | 0.96, 0.97 | |
| Other spans of recent changes, or none; larger deltas; when to rebase, to build a directory or to prefetch | 0.98 to 1.02 | 0.99 to 1.02 | |

On the Xeon, counting a dense set without filtering first, and collecting columns in one kept buffer, were both within 1% (`965f096b`).

At 2B, reading what the caches lack is still nearly half, and no loop of it has over 6%. Even with no misses the ratio would be about 2.5 (calculated), so only [flat runs](flat-runs.md) could meet that aim.

I expected a few of these constants to be well off. Only the costs were.

## The new costs were taken back

The constants of `24a31d0d` made the shards scan 7.2M pairs where `NearTieTest` allows 3M, and over half more on the crowd's questions in `WorkTest`. Their CPU there had not been measured, and the hard catalogs keep their limits. Raising only the cost of a list failed the same test.
So the release has the earlier constants, and **every "now" above was measured with the later ones.** By the table of changes that gives up nothing at 200M and 7% at 2B. At 6.1B it probably brought back the 1,121 pages, which is more than 0.8.0's 996.
A look-up is dear above all when it goes to the disk, so the costs now [count the disk's pages](costs-on-a-disk.md) in a store that has outgrown its memory.
