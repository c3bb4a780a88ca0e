# Replicas that outgrow memory

## The problem

20B deep pairs on 98 one-core machines with 4 GiB got [one to three plans a second](cluster-runs.md#going-up-to-1000-machines), and a p99 of 91 to 128 s. Each replica held 1.2B pairs and was offered 118,000 changes a second.
The slowest took only 80,000 to 100,000, and the scrub had a third of their cores.

## The limit

A small C program read random pages of a 2 GB file on two such machines.

| a page of 4 KiB | CPU, µs |
|---|---|
| from the disk, alone | 41 to 62 |
| from the disk, 256 asked for together | 7 to 12 |
| already cached, but asked for all the same | 0.7 to 0.9 |

A quarter of the benchmark's changes are repeats or removals, which no filter can spare a read. At this size the filters have under two bits a record, so about 0.6 pages are read for a change. From the disk that is 4 to 7 µs,
and 118,000 a second take half a core or more (calculated). From memory a whole change costs about 1.5 µs. **So the lists must stay cached.** They take about 1.8 bytes a pair: 2.2 GB at 1.2B pairs, and 1.5 GB at 830M.
Plans want a further 0.4 GB of rows.

## What each change gained

One store of 900M pairs ran on one core of a busy AMD EPYC guest, from an empty cache. A control group held it to 3,500 MiB, which leaves room for the rest of a node. It took 83,000 changes a second, and meanwhile replayed its
part in 600 plans of the standard mix, back to back. The driver was a throwaway, which became the step `replica` of `./reach density`. Each row is one run of 140 or 200 s, and the same settings differed by up to a third between runs.

| the scrub | its share of the core | plans/s, from 20 s to 100 s | verified after |
|---|---|---|---|
| none | | 22 | |
| all at once | 31% | 7 | 115 s |
| checksums first, in a third of the time; the rest in a fiftieth | 5%, and then under 1% | 18 | 41 s |

The checksums took 2 s of CPU for 3.4 GB, and the whole scrub 33 s. A replica now counts as verified after the checksums, which is what the word always meant. Comparing the counts guards against our own bugs, not the disk's, and follows
at leisure. Reading past the page cache was not timed by itself.

| collector, in the last minute of 200 s | heap and other anonymous memory, MiB | pages read a second | applying | plans/s |
|---|---|---|---|---|
| parallel, as before | 1,850 to 2,140 | 11,600 | 30% | 17 |
| G1 | 1,830 to 1,900 | 9,600 | 27% | 19 |
| with at most 256 MB for new objects | 1,510 | 3,600 | 20% | 21 |
| and giving back what is over 40% free, which is kept | 1,230 | 0 | 14% | 27 |

About 650 MB were live. The last row ran while the machine was quieter, so its pages and memory say more than its plans. Limiting the parallel or serial collector's new objects did not help, because both fill the old
generation before they collect it. During a load on the small machines, the kept settings held 0.9 to 1.0 GB, against 1.8 GB without giving back. The parallel collector took 13% of a core there, and G1 2 to 6%.

**More groups.** The usual shares give 100 hosts 18 groups. `configure --dense` gives 24, by putting the log on the shard nodes and taking two fifths of the gateways. With both changes above, `./reach density` gave:

| groups of 20B pairs | pairs | changes a second | third minute: median lag, p99 | pages read for a change | plans/s |
|---|---|---|---|---|---|
| 17 | 1,180M | 118,000 | 62 ms, 926 ms | 0.02 | 12.5 |
| 24 | 830M | 83,000 | 32 ms, 83 ms | 0.00 | 25.8 |

Both began cold, with their filters to rebuild, and fell 26 and 16 s behind in the first minute. Unlike a node, the tool goes on answering meanwhile.

`--dense` is an option because gateways are what limits plans at 2B pairs. [The manual](figures-on-many-machines-0.5.0.md#ten-times-the-data) has the run on 100 machines.

## On 100 machines

There was one run, of about 87 core-hours. Warm, it gave 11 plans a second and a p99 of 21 s, against 1 and 91 s before. The planner had also changed in between, so not all of that is this entry's.
Applying took 15 to 35% of most replicas' cores, and they still read 10 to 30 MB a second, since a whole node held 1.4 to 1.7 GB of anonymous memory. Rounds to the shards were over half of a wait, and the slowest group's three
replicas were saturated while the gateways were two thirds busy.

The run found two faults, which spoiled the measurement straight after the load.

| what we saw | cause | change |
|---|---|---|
| Eight shard nodes were killed for memory, with heaps of 1 GB. | Our new direct reads went into a buffer on the heap. JDK 25 reads through an aligned temporary one, and drops that without freeing it unless `malloc` happened to align it. One node held 1.9 GB of them. | The scrub reads into native memory of its own. |
| The load fell from 17M pairs a second to under 4M, and the leader's core was full. | Two slow replicas kept 34,000 blocks in the log. Each of 80 log nodes' audits read them all, under the manifest's lock. | The manifest indexes blocks by holder. The load was back at 17M after the voters restarted with it. But it had begun to recover as the log shrank, so **the gain is not shown.** |

The runs of one store did not show the leak. It needs files of over half the memory, and bad luck with `malloc`. `DirectInputTest` covers it. Two more replicas were still catching up at the end of that measurement, and the later build lost no node.

While the leader was saturated and three log nodes were dead, `status` once said that no node held a block, and that batches were refused. The block's three holders were up, the message was gone within half a minute, and the load
ended with every batch acknowledged. We did not find the cause. A holder counts only while its last audit found nothing missing, so audits that raced with new blocks are the likely one.

## Not built

| idea | why not |
|---|---|
| Asking the disk only for pages that `mincore` reports missing | Asking for cached pages is about a tenth of the core. But one stale answer in a hundred would cost as much again, in single reads. |
| Locking the start of the hash order in memory | With the small heap, plans read nothing from the disk anyway. |
| Merges that drop their pages behind them | Live changes write about 3 MB a second, and evicted nothing that we could see. |

## Wrong guesses

- We had put the miss down to the CPU that a change costs. With the lists cached, 83,000 a second take a seventh of a core.
- We took the direct reads for harmless because one store ran clean. A rehearsal on five machines stopped too early to show the leak.
- We had [found](ingest-cost.md) that G1 costs a shard node page cache. That was with the gateways' settings, which are chosen to grow the heap.
