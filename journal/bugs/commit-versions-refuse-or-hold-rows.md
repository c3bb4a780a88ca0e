# A column of commit versions refused good loads, or held their rows

**Found by** an independent test. delta-rs made a table of 12 versions, with deletes, appends and merges that swap pairs, and Spark exported its change feed in 13 ways. Other files followed 0.8.0's manual.

| what happened | cause | fix |
|---|---|---|
| Rows of `add` and `delete` that 0.8.0 took were refused, if their `_commit_version` was unsorted, empty or `7.0`. | `delete` alone was taken for a sign of Delta. | Versions are enforced once a row says `insert` or is an update. Deletes have no order among themselves, so the highest version so far is all that must be kept. |
| A stream's last commit had not been sent after 15 s, where rows are promised within a second. | A commit was held until the next began. | A pause sends its rows. Its adds are still held, to outweigh its later removals. |
| A sorted feed was refused if a commit went on in the next part. | A file's end left only hashes of the adds. | It is now a pause too. |
| `_COMMIT_VERSION` was not seen. | The name was compared exactly. | It is matched as other columns are. |

**Without the column.** With the column dropped, the sorted feed loaded 792 of its 990 pairs, and the unsorted one 1,090. A swap in one commit has the same rows as a move and its reversal in two.
At first the file's order stood, since refusing would also turn away plain logs of `insert` and `delete`. But that lost pairs in silence, and such a log can say `add`, as 0.8.0 required. Now a pair that Delta's words both add and remove ends the load, in either order, before its second row is sent.
Leaving such a pair as it was would be right for a feed that is loaded once, but wrong for one that overlaps the last load, and would hold every row until the end.

**Tests.** `FeedsTest` and `ParquetTest`.
