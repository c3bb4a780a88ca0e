# Households filled a shard node's heap, with no refusal

**Found by** an independent stress test. It loaded one segment with a million new IDs and deleted it, over and over. Every batch was acknowledged
until a node died, after 6M IDs with a heap of 256 MB and 64M with the default, and nodes died again after each restart.

**Cause.** A store numbers each household for good, in a table in the heap, after the acknowledgement. No gateway knew how full a table was. The memtables, caches
and filters were shares of the whole heap, whatever the table took.

**Fix.**

- Each shard node reports its replicas' households, and its limit (`HeldHouseholds`). The leader adds up each node's groups, by the largest count that any replica has
  given, so a node that is behind or silent counts in full (`Capacity`). It warns from 75%. At 100% its bulletin has gateways refuse batches that add.
- Near the limit, writers wait while the unapplied blocks could overfill a node.
- A group is not moved to a node that it would overfill.
- A store's other memory is sized by the heap that the households leave (`SharedHeap`), which also helps a node that is too full already to start.
- The limit is never over 1.5 billion, so the refusal of a full bucket, which came after the acknowledgement, is not reached by chance.

A gateway checks only once the leader has found batches servable, or one would slip in after each restart. The refusal is 503, since an operator can end it, and connectors must keep their rows.

**Failed tries.** An independent test of the first limit found three faults in it.

- It counted a node's groups as they would be after a move. Adding a node, as the refusal advises, ended the refusal at once, and the full node, which still applied
  the group, died. A group counts on both nodes until the move ends (`CapacityTest.aFullNodeStaysFullUntilItsGroupHasLeft`), so the refusal lasts for the copy.
- Rebalancing used the same test of room as a repair, so it filled a new node with a smaller heap and stopped all ingest. It must leave its target under 75%, or else not full
  and no fuller than the giver (`CapacityTest.rebalancingDoesNotFillASmallerNode`). A plain 75% would keep a full cluster from using a new node.
- The gateway refused before the catalog saw the key, so a saved batch's retry got 503. While a node is full, a keyed batch is judged first, which costs a
  catalog command (`ConfirmationTest.aSavedBatchGetsItsFirstAnswerWhileANodeIsFull`).

**Not taken.** A table in a mapped file would lift the limit, but every change of a degree would dirty a page, and a full disk would kill the process.

**Forgetting.** Deleted households at first kept their room, because reusing a number seemed to need proof that no run still had it. It does not: a run's records of a
household with no pair cancel, whoever has the number. What matters is that no snapshot that can be read, and no open load, has a pair of it. `Forgetter` shows that by marking and waiting.

- The change log is unchanged. A replay gives each household the lowest free number again, and the tables are saved with the flush that follows a sweep.
- Scanning the kept changes for the numbers would have needed no marks, and survived a restart. But it would have read an hour of changes each time a generation went.
- A replica that is away replays all that the others took, before it can forget anything. So no store forgets past the log's truncation, and the leader
  lets a group's figure fall only while all its keepers have caught up (`GroupHouseholds`).
- A node's heap stays as large as its groups once were, so moves are judged by that.

**The other gaps.**

| gap | fix | test |
|---|---|---|
| Batches were unbounded while no replica of a group was up. | Its log counts as new households. Only adds are refused, as waiting would not end. | `CapacityTest.householdsAreBoundedWhileAllReplicasAreDown` |
| Erasures and restores were never refused. | They are, a fifth past the limit. At the limit itself, a full cluster could neither erase nor be restored into its like. | `ConfirmationTest.erasuresAndRestoresAreRefusedOnlyWhileANodeIsOverfull` |
| A restoring node held a whole saved group beside its own. | It opens the saved store for a range of buckets at a time. | `BoundedHeapTest.aRestoreNeedsLittleHeapBesideTheNodesOwnHouseholds` |
| A group that had to move could fill its new node. | It stays, and the log keeps its blocks, as when no disk has room. | `CapacityTest.aGroupThatMustMoveFillsNoNode` |

A new leader [did not know the limits](new-leader-knows-no-household-limit.md).

**Cost.** A full cluster refuses pairs of households that it knows, too. Some nodes that lived a little over the limit need a larger heap before they take more.
A sweep stops applying while it rebuilds the table's index. A restore of a group of over about a million households reads its tables several times. A long outage of a whole group can stop adds.

**Tests.** `CapacityTest`, `ForgettingTest` and `FullHeapIT`.

## What a shard node allocates

| grows with | what | bound |
|---|---|---|
| households | their table | the limit above |
| | a query's bitmaps | a few bits a household, on each query thread |
| erasures | the erased households' numbers; a set of them while a load's runs are merged | within the households, and not reserved |
| segments | sizes; a tally of all of them | 2 bytes each, and 100M names. The tally is not reserved. |
| pairs | runs' first records | 0.2% of the files, and not reserved |
| | Bloom filters, caches, sorted changes | shares of the heap |
| changes | memtables | [two wait to be written](deletions-fill-replicas-heap.md) |
| | look-ups of a snapshot | [a memtable at a time](small-heap-on-many-cores.md) |
| | later changes that a reader undoes | [a few generations](deletions-fill-replicas-heap.md) |
| open loads | mappings | [only while read](open-loads-exhaust-mappings.md) |
| a household's degree | its row | [pieces, and what the answer holds](giant-row-kills-replicas.md) |
| a segment's size | its list | ranges of buckets |
| a request | its segments, and its sketch | the caps on a message and on a sketch's weight, on each query thread |
