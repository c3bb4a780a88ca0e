# Flat runs, from a real disk

## The problem

A prototype with flat runs, a directory in place of searches, a stamped memtable and no cache answered from memory [1.9 to 3.7 times cheaper than 0.8.0](bitmaps-and-pieces.md#flat-runs). Production's replicas hold 15B pairs in 4 GiB, and it had never been made to read from a disk.
The store's format freezes with this release, so it had to be decided now.

## How it was measured

One process held 0.8.0's store of 400M deep pairs, and the prototype's copies of it. All took 8.75M scattered changes. Each then answered one shard's part in the same 120 plans, from an empty page cache that a control group limited, without read-ahead.
Then it looked up 40,000 changes. The figures are the kernel's count of pages read, over the second half of each. The code is `933f60c7`, in the history.

A cache of 60 MB is 4% of these files, about as in production. But a plan's samples do not grow with the store, so 240 MB may be the fairer one for plans. *Fronts* are second copies of the lists' sampled ends.

| one run each | 0.8.0's store | flat | flat, with fronts |
|---|---|---|---|
| pages a plan, 240 MB | 269 | 557 | **217** |
| the same, 60 MB | **457** | 1,657 | 790 |
| CPU a plan with the kernel's, ms, 240 MB | 21.0 | 18.5 | **8.4** |
| the same, 60 MB | **20.4** | 39.3 | 21.6 |
| pages a look-up, 240 MB | **0.18** | 0.83 | 0.94 |
| the same, 60 MB | **0.23** | 1.49 | 1.51 |
| bytes a pair | **3.49** | 4.21 | 4.40 |
| heap of an empty memtable, MB | 0 | 147 | 147 and the fronts' |

The look-ups are not like for like: the store has Bloom filters, and the prototype has none. Filters would spare it the absent pairs, but a present one still takes a page of offsets besides its block.
The store's figures for plans include its caches of lists and rows. A first attempt ran out of a heap of 3 GiB, which held all three.

## The choice

**The runs keep their format.** Flat runs win only with fronts, and only while those stay in memory. Otherwise a plan reads 1.7 to 3.6 times the pages. They also take a fifth to a quarter more disk, their fronts must be rebuilt for a new seed, and a flat memtable's table goes by the catalog's 40M segments and not by its changes.

Flat runs for small stores alone would keep the gain in memory, at the price of two read paths and two memtables for good. That was not built. So the store keeps one codec, and needs no rewriting after an upgrade.

I expected fronts to make up for the pages at any size of cache.
