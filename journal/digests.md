# Digests: a fixed case for each length, and one kind of hash

## The problem

The cluster stores only fingerprints, so it cannot see in which case a digest was loaded, or with which hash function.

[Release 0.6.0](bugs/digests-in-two-cases-count-twice.md) inferred the case. It looked samples of each batch up in the shards, noted guesses, and let later batches correct them. Each independent test
found a new order of batches that fooled it, and three of its own tests were expected to fail. A trial also loaded one audience as SHA-256 and as MD5, and got an "exact" reach of 275,565 for 137,888 people.

## The design

The catalog has a setting for each length, and the gateway folds before it hashes. A new cluster folds to lower case, so nothing needs inferring. For older data, the operator states the fact once.
The same table lists the lengths that are allowed. [The manual](../docs/digests.md) has the rules.

A commit carries what the gateway did (`DigestUse`): the cases that it kept, those that it folded to, and the lengths that it adds. The catalog commits it only if the present settings would give the same
fingerprints. So a gateway may use old settings, and asks only for a length that it does not know, or before it refuses. Two first lengths are ordered by the log, and the second is refused.

## Options

Only the ways of folding were built and timed. The rest were decided on what they would do wrong.

| option | outcome |
|---|---|
| Fold an upgraded cluster to its settled case | Dropped. 0.6.0 let a second feed go on in the other case, and folding would part that feed from its pairs with no sign. |
| Fold a new length in a cluster that began on 0.6.0 | Dropped. A verbatim feed in both cases noted no length. Such a cluster takes lower case, and refuses the rest. |
| Trust 0.6.0's guesses | Dropped. They are the known losses. Its backups do not mark them, so a restore must. |
| Keep the settings in the view, which every node caches | Dropped. Replaying an old log would have to change the view without raising its version, and nodes fetch it only when that rises. |
| Put a version of the settings in each commit | Dropped. A first add of any length would raise it, and fail unrelated batches. |
| Read the settings for every batch | Dropped. It adds a round trip, and the commit must be checked anyway. |
| Guard every length | Dropped. It refuses UUIDs beside email digests, a UUID with a suffix, and hexadecimal IDs of varying length. Only the six lengths of common hashes are guarded. |
| Let `verbatim_ids` waive the guard | Dropped. Producers pass it for unrelated reasons, and the waiver is the operator's. |
| Erase a verbatim digest only as written | Dropped. A batch may have brought it in folded. Erasing both cases always would change what 0.6.0 documented for feeds that are kept apart, so it covers just the folded spelling. |

## Replay

Whether 0.6.0 committed a block depended on its table of cases, so that table stays, for replay only (`CaseTable`). The new settings are a function of it after every old command, because voters replay from different checkpoints.

- 3,000 random logs of 0.6.0's commands were run by its own jars, with a checkpoint after each command. From all 42,711 checkpoints, this build replayed the rest to the same bytes as from the start.
- A real 0.5.0 cluster was moved to 0.6.0, given settled, guessed, corrected and two-case feeds both before and after a checkpoint, and killed with a load open. It opened with the expected settings and the same sizes. So did the killed 0.5.0, and restores of both releases' backups.
- `ManifestMachineTest` keeps one such log, with the checkpoint that 0.6.0 made from it.

## Cost

`IngestBenchmark 100000 10 lower`, and `upper`, take SHA-256 households from CSV to slices on one thread. These are nanoseconds a row, for the best batch of each of three alternating runs, on a machine that was busy with other work.

| build | lower case | upper case, which the new builds fold |
|---|---|---|
| 0.6.0 | 201, 208, 208 | 233, 182, 209 |
| folding byte by byte | 205, 219, 211 | 214, 194, 217 |
| finding and folding eight bytes at a time | 203, 193, 219 | 239, 200, 203 |

**A wrong guess.** Whole passes first gave 2.7 to 3.8 million rows a second, against 2.6 to 4.3 for 0.6.0, and that was read as a loss of a tenth. The scan was rewritten for it. The table shows no difference beyond the noise, for either build.
The rewrite stays because it needs no table and is no longer.

A steady feed makes no extra call to the catalog (`DigestCaseTest.aSteadyFeedDoesNotAskTheCatalogForTheSettings`), and no batch waits for the shards any more.

**Limits.** Households that are stored twice cannot be found. Two hashes of one length look alike. A verbatim feed in upper case counts apart from the same feed without the option.
