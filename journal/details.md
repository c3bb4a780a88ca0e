# Details are versions in the shards

## The problem

Segments were opaque IDs. In a planner's trial, a search for "electric" found none of the 189 segments about it, and no price was known.
Names and prices must belong to the snapshot, for up to 40M segments with a new rate card each day. A gateway has 4 GiB, and a cluster without details must not pay for them.

## Where they live

Only the last of these was built. The others' figures are calculated.

| option | verdict |
|---|---|
| In the name log | It is outside the order of snapshots, and is replayed whole at each start. |
| In the manifest | It is in every voter's heap, and 40M names of 50 bytes are 2 GB. |
| In the shards, with a copy at each gateway that the stream keeps current | It saves rounds. But every gateway needs those 2 GB in its page cache, old versions for pins, and a leap of its own, and one machine does each search. |
| In the shards' heap, saved with the tables and undone from the change log | Mending would come with the log. But each of three nodes would hold every name in its heap, and a search of an old pin would undo whole rate cards. |
| In a third tree of runs | A record is 63 bits, so runs, merges and the change log would all need values. That is the plans' hot path. |
| In files of their own, as versions stamped with their snapshot | Chosen. Applying needs no look-up, and a pin undoes nothing. Copies, scrubs and backups take whatever files the index names. |

The flush itself merges, so there is no second planner of merges and no claim on files. The price is a longer flush now and then, as when the tables are saved.
After the rate card below, a group's largest file had 47 MB.

| question | choice | why |
|---|---|---|
| Which group keeps a segment? | Its number modulo the groups | Ranges of 65,536 would give ready-made bitmaps, but a small catalog's look-ups would all go to one group. With a hash, a group's matches would not be a dense set. |
| One key for both details? | One for each | An absent column then needs no look-up, and a search reads no price. |
| How does a gateway know that there are none? | The catalog notes the last snapshot that changed any | Every query reads the catalog anyway. The same number is the key of cached searches. Details get a block of their own, whose step is empty, so the sizes never pass one unnoticed. |
| What is an unknown segment? | One that the cluster never had, as for deletions | A name can then be set or cleared while a segment is empty. The commit stores how many segments had a number, so a retry lists the same unknown ones. |
| Which fence? | That of settings | A rate card and a feed of pairs do not bar each other, and the checkpoint needs no new barrier. |

**Mending.** I first meant to make every copy cut the same files, so that the patching of frames would do. That fails on paper: what a merge drops depends on the horizon at that moment,
so the sizes differ, and then the later merges. Weighing files by rows received keeps a full copy for each doubling of the cluster's age, and weighing them by distinct segments rewrites a busy segment's versions at every flush.
So a damaged copy borrows versions by key instead. For that to be safe, the version that clears a value is never dropped.

**Budgets** will need every candidate's price at the solver. Prices have a range of keys to themselves, at about 5 bytes each. So one round can bring them as a tally, and the catalog's number says how long it may be kept.

## Measurements

Six nodes with heaps of 1.2 GB, four groups, and the client shared **four cores** of a busy machine. There were 4M segments, and the rate card had 263 MB. One planner asked throughout.
The first run of each row had the earlier planner.

| a rate card of 4M rows | seconds | plans meanwhile: median, longest |
|---|---|---|
| through HTTP, one request at a time | 13.9 new, 10.7 repeated | 130 and 380 ms; 49 and 262 ms |
| `reach describe`, which first checks the file | 14.4 repeated, 18.5 new | 57 and 314 ms; 53 and 310 ms |

Each search below missed the cache. The figures are ranges of the medians of nine, in three warm passes and in the first pass after each of two new rate cards.

| words | matches | warm, ms | first pass, ms | warm CPU of all nodes, ms |
|---|---|---|---|---|
| one, absent | 0 | 119 to 131 | 167 to 178 | 400 to 530 |
| one | 43,170 | 121 to 160 | 180 to 190 | 420 to 590 |
| two, one of them beyond ASCII | 80,754 | 168 to 193 | 217 | 610 to 650 |
| three | 8,838 | 171 to 199 | 196 to 198 | 600 to 740 |
| eight that nearly every segment has | 2,224,131 | 345 to 442 | 438 to 463 | 1,170 to 1,530 |

The longest single search took 645 ms. With no names, one word took 68 ms. So the IDs and the names each take about half of the CPU, or 60 ns a text, and reading the 280 MB once would take a tenth of that.
Most of the rest is likely to be the copy and checksum of each ID, and the decoding of each version. I did not profile it. An index of trigrams was not built: it would be larger than the names, and would need versions too.

**Rounds.** On 30M wide pairs, with names for all 1.2M segments, 9 of 20 mixed plans took no more rounds than before, and 11 took one more.
All of those had a target. A plan that reads a small target whole knows its picks only after its last round, so nothing is left to ride with. CPU a plan was 74 to 80 ms without details, and 80 to 98 ms with them.
I had guessed that nearly every plan would end in a count. Keeping hot details at the gateway would save that round, but was not built.
