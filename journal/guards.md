# Guards against changes that succeed and do harm

Three requests of 0.6.0 were valid, succeeded, and did what nobody meant. Each was shown on the release.

| mistake | 0.6.0 said | truth |
|---|---|---|
| Erasing 1,000 e-mail addresses from a cluster of their SHA-256 digests | "Erased 1,000 households", later "Purged" | All still counted. |
| `--replace` with two of an export's four parts | exit code 0 | Half of each segment was gone. |
| Deleting `crs` for `cars` over HTTP or from Java | 200 | The segment stayed on sale. |

The bytes of such a request say nothing, so each guard compares it with what the cluster holds.

## Erasures: count afterwards

| option | verdict |
|---|---|
| Look the IDs up first, and refuse a list that finds nobody | No. An opt-out must bar a household that has not arrived yet, and must not wait for a shard that is away. |
| Let replicas count as they apply | No. The count would have to be stored in every replica's log for replays and late askers, which changes a stored format. |
| Commit, and then ask the shards about the snapshot before | **Chosen.** It is a function of the log, and needs one round. |

The existing question for rows gives households with pairs, but not those that are erased already. A list that is sent twice, as monthly opt-out files are, would then
look like a list in the wrong form. So there is a question of its own, `Known`. It returns fingerprints and not a count, since a digest is erased in both cases and must count once. It reads the store's list of
erased households only if a listed one has no pair. That list is not indexed: the table's flag says "erased now", and the question is about an earlier snapshot.

The price of counting the erased: a wrong list that was sent a second time found everyone. They are [now counted apart](bugs/repeated-erasure-finds-everyone.md).

My first version counted again for each replay. But the shards may answer one attempt and not another, so a replay could differ from the first answer, which the fault harness
rightly forbids. The catalog now keeps the first count beside the key, which costs one more entry for an erasure that has one.

## Replacements: two thirds

A commit is refused if its rows are under two thirds of the pairs that it replaces, and those are at least 10,000. Half an export is caught, and one missing part of four is not. A tighter bound would stop ordinary daily refreshes, and teach people to
always pass the waiver.

The first version counted rows, on the guess that repeats would be few. But half of an export's parts, each given twice, passed and lost the other half.

| option, of which only the last was built | verdict |
|---|---|
| Compare the files' checksums in the command | No. It misses repeats that are in another order or format, and every load over HTTP. |
| Ask the shards to count the staged pairs | Exact, but it reads the whole load once more before each commit, and needs a new question. |
| A distinct-count sketch with each batch, merged in the catalog | **Chosen.** UltraLogLog is in a library that we already use. It takes 2 KiB a batch, and 20 MB of a checkpoint at the limit of open loads. |

Its standard error is 1.7%, which alone would refuse some whole exports just over two thirds. So it replaces the count of rows only if it is a tenth lower, or six standard errors. Fewer repeats go unnoticed, and can let about 60% pass for two thirds.
A load that an earlier release left open has no sketch, and is judged by its rows.

The command splits large work by segment, and a part may rightly shrink while another grows, or be too small to be judged. So the command applies the same rule to the sums before its first commit, and
waives it for each part.

## Deletions: known names by default

The check existed as `known_only=true`, and is now the default. A deleted segment keeps its name, so a repeat passes. `exclude` still only lists `unmatched`, since a pinned question must not change from a refusal to an answer when a name arrives later.
Swapped columns with no sign of it stay a limit: the same bytes are a valid batch of new segments.
