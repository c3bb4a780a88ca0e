# Look-ups past the page cache

## The problem

Once a replica's lists outgrow its memory, most of a change's cost is reading a page: 12.8 µs to apply one at 4B pairs, where the goal was 5. On a node with 800M pairs and 650 MB of cache,
two thirds of applying was inside `madvise`. Each such page also pushes another out of the cache. At production's 7,000 to 20,000 pages a second, that replaces a cache of 2 GB about once a minute (calculated).

[Looking each change up once](look-up-once.md) would spare two thirds of the reads, but lets one wrong bit reach all three replicas. Its safe form spares only a third. This entry makes each read cheaper instead, so replicas still trust nobody.

## The limit

A C program read 20,000 random pages of a 1.5 GB file in batches of 256, on one core of a busy AMD EPYC guest with a virtio disk. Each cell has two runs. The machine had memory to spare, so no row pays for evicting a page.

| µs of CPU a page | from the disk | cached and mapped |
|---|---|---|
| `madvise` for each page, and then the mapping, as before | 9.1, 9.3 | 1.0, 0.7 |
| one `process_madvise` for the batch | 9.2, 10.2 | 0.8, 0.7 |
| the same, with the pages mapped by one more call | 9.1, 8.7 | 1.9, 1.9 |
| the same, and then `pread` | 8.6, 8.5 | 2.8, 2.5 |
| **`io_submit` on a file opened with `O_DIRECT`** | 4.2, 5.0 | 4.9, 4.0 |

Fewer system calls gain nothing. The cost is in giving the page a place in the cache and in the page tables, and a direct read does neither. Batches of 16, 64 and 1,000 direct reads took 5.9, 4.1 and 4.4 µs.
`io_uring` was not tried, because containers often forbid it.

## The design

A direct read of a cached page wastes 4 µs, so `mincore` says which pages are cached. It is asked again for each 4 MB of a run after 256 look-ups there. A stale answer costs one read of the other kind.

- It is used once a node's runs exceed its memory. Before that the lists fit, and should get into the cache at once.
- One missing page in 16 still goes through the cache, or busy pages and a cold cache would never fill. The figures below are of one in 32.
- A page's checksums are tied to its file and place, so a wrong or stale buffer is refused like damage. A read that fails is done again through the mapping.

## What it gains

One store of 1B deep pairs took 20,000 scattered changes a second, in snapshots of 2,000, with a heap of 1 GiB. Another thread dropped a share of each run from the cache twice a second. Its filters were still being rebuilt. The builds took turns, for 8 s after 4.

| dropped | | before | after |
|---|---|---|---|
| all | µs to apply a change | 8.5, 8.2 | 5.5, 5.2 |
| | pages read for a change | 0.73 | 0.73 |
| | longest lag, ms | 79, 87 | 42, 26 |
| half, from a cold start | µs | 6.7 | 4.3 |
| | pages | 0.56 | 0.37 |
| none | µs | 2.3 | 2.8 |

The middle rows are not a fair pair, since the second run found the first one's pages cached. The last row is the price of taking pages one by one, with no overlap of their cache misses. It is paid only by a node whose runs exceed its memory.

Three fifths of what remains is inside `io_submit` and `io_getevents`, at about the C program's cost. So the goal is nearly met at 0.73 pages a change, and only fewer reads can lower it further.

## Not measured

A real limit on memory, under which the old way also pays for evicting. So the gain to plans, whose pages should now stay cached, is not shown either. Nor was it run on ARM.

## A wrong guess

I expected the old way to be bound by notifying the disk for each page. That was under 2% of it.
