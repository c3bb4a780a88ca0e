# A prefix's commit and a revert missed a segment that was first named just before them

**Found by** independent tests of expiry and of the clients' record.

**How it showed.** A feed sent batches with one row for an old segment and one for a new one. In half of the commits of a load with their prefix, a batch from an earlier snapshot lost its first row and kept its second. A revert did the same for a segment that it named by ID.

**Cause.** Shards know segments by number, so a gateway lists them, and did so before it waited for its turn. Deletions by prefix and rules of expiry had the same gap: the new segment got no day from a new rule, and kept its days when one ended.

**Fix.** `ListingChange` puts all four behind a fence whose mark was read before the listing. Any batch that could have a name beyond the list then bars the change, which gets a turn and is listed again. For a request with no fence the gateway plays the sender. A client's fence loses its `sender`, or that client's own feed would slip through.
It needs no new format, so it also holds beside nodes of 0.7.0. It replaces the deletion's own retry, which used up a number for each unknown ID.

| option | why not |
|---|---|
| Refuse the commit if a name has come since, and try again | A feed of new segments starves it. |
| Send the prefix to the shards | They have no names. |
| Empty the missed segments afterwards | Snapshots in between show half a batch, and later pairs would go too. |

**Cost.** One more read of the catalog. Beside a feed, the change is written twice, and adds wait during the second time. A rule now counts as a removal for fences, so an add that it overtakes gets one 412. A change with no key takes one in the catalog.

**Test.** `NewSegmentsTest`.
