# The manual contradicted itself in eleven places

**Found by** an independent reading of the documents, which listed their promises.

**Cause.** A promise was stated on one page and its exception on another, and a change to the product updated only one of them.

**Fix.** Where the product was at fault and has been mended, the promise stands. Where a fault is open, the promise stands too, and the page points to the known issues. The rest were wrong or loose sentences.

| subject | the sentence | outcome |
|---|---|---|
| Loss within a history | guarantees.md: "All five hold within one history of the catalog, which ends only if an operator accepts a loss." | The sentence stands, and the next says that some old disks break them. catalog.md calls those cases known issues. [Several were fixed](old-and-empty-disks-lose-a-batch.md). |
| `exact` and the picks | api.md said that `exact` with `compare` can change them. | [The planner was fixed](exact-count-changes-picks.md), and the sentence went. |
| Time to purge | api.md: "that takes the pin period or two minutes, whichever is longer, and then one rewrite of the shards' files." | The promise stands, and the store keeps it. |
| Whole or absent | backup.md said that a failed backup can leave a list without chunks. | [Fixed](failed-backups-list-stops-restores.md), but for one case in the known issues. |
| Clocks | guarantees.md: "The other four use no clock and no timeout", and "Sent again with its key, it takes effect once." | The first excepts how long pins and keys are kept, and the second needs a key that is still remembered. A copy that outlives its key is [barred by its fence](late-change-undoes-later-one.md). |
| A refused change | guarantees.md: "A change that was refused or timed out may still appear." api.md: "After a 4xx answer or an upload that was cut off, none of it is saved." | Both speak of attempts. One that gets a 4xx saves nothing, and one that gets 503 or no answer may. |
| Ingest with a group down | guarantees.md: "The log keeps new batches until its disks fill." replication.md: "Backlog of a group's middle replica". | The promise stands, and [the limit of 500,000 blocks](log-full-of-small-blocks.md) is a known issue. The second says that a group with no working replica has no such backlog. |
| Old pins after a loss | api.md: a cluster "whose operator accepts a loss, can use snapshot numbers again". catalog.md: "old pins ... get 410." | [A loss ends earlier pins](pin-answered-from-other-data.md). Both say so, and point to what is open. |
| `/readyz` | operations.md: "200 while the node has caught up in all its roles". | It says what that means for a gateway, as stream.md does. [For a replica it was a fault](ready-while-behind.md). |
| Revocation | api.md: "a revoked one stops within a second". operations.md: "Such a node goes by the tokens that it last heard of." | The promise stands. The second sentence calls [its effect](secrets-and-expired-credentials.md) a known issue. |
| Which plans need every group | guarantees.md and the changelog: "Every plan and count needs" every group. operations.md: "Each query calls every group". | guarantees.md names the one exception, and the others say it of queries that read pairs. |

performance.md and testing.md called 0.5.0 "this release", and testing.md said that "the harness never prunes". Two more sentences claimed too much. guarantees.md said that "with a fence it does not undo a later change", and now points to the known issue of busy senders. benchmark.md said that the
benchmark "can drive any version", which it cannot since it reads a fence.

**Cost.** None.

**Test.** None, as only documents changed.

**Undone.** Giving the store's longer time to purge in `api.md` weakened a promise in place of a fix. `api.md` promises the pin period and one rewrite. Adding the limit of 500,000 blocks to the guarantee was undone for the same reason.
