# Segment numbers and the dictionary

At production's density names outweigh pairs: a deep test shard has 3M pairs and about 2M distinct names. So names are
stored once, in the catalog's name log, and everything else holds 32-bit numbers. A name's number is the order of its
first appearance there. Repeats are skipped on replay, so appends can be retried and gateways can race without any
agreement beyond the log's order.

That moves the cost to the gateways. Each must hold 40M names on a 4 GiB machine, look one up for every pair loaded, and
turn a prefix into a set of numbers for most plans.

## Measurements

From `DictionaryBenchmark`: names of about 25 bytes, one caller, a catalog in memory (so no Raft or network time), the
serial collector and a 2 GB heap. The machine was a 32-core AMD EPYC virtual machine with 4 KiB pages and a load average
near 20 from other work. Reruns differed by up to 2×.

| | 4M names | 40M names |
|---|---|---|
| memory outside the heap, a name | 44.9 B | 42.4 B (1.7 GB) |
| name log, a name | 5.1 B | 5.0 B |
| restart: replay the whole log | 0.9 s | 7.9 s |
| look-up, one at a time, from a string | 890-1,010 ns | 970-980 ns |
| look-up, in bulk | 190-240 ns | 200-210 ns |
| a new name: claim, compress, replay, look up again | 1,700 ns | 1,200 ns |
| one prefix, by scanning | 124 ms | 640 ms |
| one prefix matching 0.5%, sorted chunks, not cached | 1.5 ms | 10.6 ms |
| one prefix matching 0.01%, likewise | 0.9 ms | 9.5 ms |
| 5,000 prefixes, likewise | 223 ms | 2,310 ms |

On a real cluster of six processes, with a load average between 60 and 170, `./reach load` took 38.5 s for 40M pairs
that each brought a new name. A gateway that was also a catalog voter then held 1.9 GB of anonymous memory and 1.2 GB of
mapped text. After it was killed, `./reach up` had the cluster ready again in 18 s. The first requests with a prefix took 0.5
to 1.3 s, about what a scan costs.

## Layout

Text lies end to end in a mapped scratch file, with four bytes a name to locate it. A hash index of 8-byte slots maps
back. That is three dependent cache misses a look-up, and on this machine each costs about 300 ns. The bulk path takes
each step for 128 names before the next, so that the misses overlap, and is nearly five times as fast. They are still the
largest part of ingest's profile.

Options that I rejected on paper, without building them:

- **A slot that points at the text, with the number stored beside it.** It saves one miss, and costs 6 bytes a name: 1.9 GB
  at 40M, when 1.7 is already over the 1.5 that I aimed for.
- **The index on the heap.** It would take 512 MB of 2 GB, and half as much again while doubling.
- **The index in a mapped file.** Random writes would keep every page dirty and the disk busy.
- **One table outside the heap that doubles.** Readers take no lock, so nobody could say when to free the old one.

Extendible hashing avoids that last problem. A page of 65,536 slots splits into two fresh ones, and its memory is reused
but never freed. A reader caught in a reused page either finds a name, which it checks byte for byte, or misses and sees
that its page was replaced.

## When the text does not fit

A gateway with 40M names and a full heap needs about 3.7 GiB, so on a 4 GiB machine some text is evicted. With 12M names (523 MB) in a
process held to 580 MiB, on a disk that reads 8 MB ahead, one run each:

| | look-ups a second | read in the run |
|---|---|---|
| everything fits | 4.1M, with or without read-ahead | nothing |
| read-ahead | 1,200 | 10.9 GB |
| no read-ahead, chosen | 50,000 | 0.5 GB |

I also tried overlapping the misses for repeated names in replay, as look-ups do. With half the names repeats it took 295 and 341 ns a name
against 385 and 417, and with none 383 and 384 against 347 and 367. That is no clear gain, so it was dropped.

## Restart

I had planned to keep the files across restarts and verify them. Replay takes 8 s at 40M names and moves 200 MB, so that
would have been a stored format, with its own damage cases, to save a few seconds. The scratch files are unlinked as soon
as they are open. Their blocks are claimed with ordinary writes before use, because a full disk faults a write to a mapping.
On one core those seconds later broke the promised wait, so [a checked copy is now kept](bugs/plans-wait-for-names-after-an-outage.md).

## New names

When a load starts, every concurrent batch brings the same popular names. A batch claims the hashes of those that it will
append, and waits for claims held by others. In the test, 16 batches with 160,000 names between them append exactly the
25,000 distinct ones. Gateways do not share claims, so a name can be logged once for each; replay skips the repeats.

A new name costs six times a known one, which is more than I guessed. The profile is flat: repeated look-ups, claims,
zstd and the insert itself. It is paid once a name, some 50 core-seconds for 40M, spread over the gateways.

## Prefixes

A sorted list of all names would have to be merged again and again as names arrive. Instead each full chunk of 65,536
numbers is sorted once, into two bytes a name on the heap, when nobody is waiting for replay. Chunks not yet sorted are
scanned, so the first plans after a restart are slower but right. Results are cached, up to 32 MB, and extended over the
names that came since. A chunk is also exactly one container of a Roaring bitmap.

Many prefixes are sorted and galloped through each chunk together, which is never worse than one pass. That is the weak
spot: 5,000 prefixes take 2.3 s the first time at 40M names. I guessed that cache misses were the cause, and tried reading
each chunk in order before searching it. At 4M names, three paired runs gave 234, 242 and 288 ms with that and 181, 427 and
332 ms without. No clear gain, so I took it out.
