# Accounting for the heap

Valid loads and requests killed nodes ([households](bugs/tables-waste-the-collectors-regions.md), [requests](bugs/valid-requests-fill-heaps.md),
[sizes](bugs/sizes-of-many-replicas-fill-a-heap.md)). So the code of every route was read for allocations that grow with segments, households or a request.
*S* is the number of segment names, *H* a replica's households, and a *set* is up to *S*/8 bytes. The *rest* is the heap that the tables leave, and a gateway on the same node.

## Shard nodes

| allocation | grows with | held in check by |
|---|---|---|
| households' entries and indexes | 23 to 27 *H* | the limit of households; counted in `SharedHeap` |
| the list of erased households | 4 to 6 each | counted there too; read as a stream |
| a replica's sizes | 2 *S*, and 0.2 MB | an allowance, and then the limit of households |
| memtables, recent changes, filters, cached lists, rows, merged changes and blocks of the log | the rest | shares of it, which fall with it |
| cached clauses | *H*/8 each | a 64th of the heap |
| a question's sets of households | 6 *H*/8 on its arc | `QueryMemory` |
| state for each household, in breakdowns, bills and races | 2 *H* | parts of a million households; `QueryMemory` |
| the blocks of a guided sketch | *H* on its arc | pages; `QueryMemory` |
| a question's lists, pool, labels and listed households | the request | `QueryMemory`, by `Footprints` |
| sketches and long rows | their weight | `QueryMemory`, as they are collected |
| tallies of sizes and prices, matches of words | *S* | `QueryMemory`, as they grow. A pool is read in batches. |
| the erased, for merges, reverts and loads | *H*/8 | a bit for each number |
| a page of a revert or an export, a digest, a checksum | a page, or a tally of sizes | one thread for each |
| applying a snapshot | its changes | parts of a memtable's size |
| each working thread's buffers | nothing | 128 MiB of heap for each core that is used |
| messages in and out | requests and replies | the transport's budgets |

## Gateways

| allocation | route | held in check by |
|---|---|---|
| bodies, lists of IDs, parsed batches, answers | all | the request's reservation |
| present sizes, 4 *S* | | an eighth of the heap; any more comes out of the requests' pool |
| pinned sizes, prices, kept batches, recent searches | | caches with limits; prices come out of the pool |
| a survey's five sets, samples, replies | plans, counts, searches | the query's reservation |
| a set for each list of words, and three for each filter | plans, searches | kept beside that reservation until the query ends |
| a pool and matches for each seed | plans, searches | the query's reservation |
| six sets | deletions, reverts, rules, loads, a team's batches of digests | the request's reservation, as the search grows |
| old sizes | reverts | a million at a time, reserved; it stops once it is over the limit |
| pages of pairs | reverts | two at a time, reserved |
| 32 bytes for each of a load's segments | measuring and committing | the request's reservation |
| every spelling of each ID | erasures | the request's reservation |
| a query of another gateway | | `PeerRoom` |
| a copy of the sizes for another gateway | | `PeerRoom`, or else it is packed in place |
| pages of history, tokens, status, settings | control | their stated limits, or the cluster's size |

## What is bounded only loosely

- A hub holds its section's replies. Only the gateways' reservations for those rounds bound them.
- A backup holds one tally of sizes and the list of erased households for each group that the node is saving.
- A request is decoded before its lists are reserved. That is at most 12 MB on each query thread.
- A gateway that counts its sizes afresh has two tables meanwhile.
- The shares add up to more than the heap if all peak together. The transport alone may hold a quarter.

## Decisions

**Pages, and not larger regions or a lower limit.** A flag for the regions' size would miss the options that clusters already have, and would move the bad counts without removing them.
A limit that allowed for the worst count would have been a third lower.

**Shards reserve as they go, and the oldest never waits.** An estimate before the request would have to assume each sketch's full weight, and would make ordinary rounds take turns.
Growing needs a way out of deadlock, and exempting the oldest is the simplest. It also means that no request is too large, so all that was answered alone still is.

**Reserving was not enough for breakdowns.** The first try only reserved their arrays of 2 *H* bytes. With 48.5M households in one replica no node died, but each array needed
97 MB in one piece, and nodes made 6 to 15 full collections in two minutes, some of them the collector's last resort. So those scans now go in parts.

**A wrong guess.** With the tables mended, a node with 45M households and 40M segments still had 1,550 to 1,760 MiB live, of which the tables were 1,230. The voters' log
was suspected, since two nodes with 167 MB of byte arrays were both voters. It was the log's cache of bands, and caches of lists that had kept the size that they had when the heap was empty.

**A plan's kept sets do not count towards its 512 MiB.** They depend on the segments' numbers, which differ between clusters with the same pairs. They are reserved up to three quarters
of the pool.

**A filter keeps 256 examples for each selection.** It needs each selection's matches only to say which words matched nothing. If no example has a pair, it looks the prefixes up again.
