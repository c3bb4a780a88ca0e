# Digests in two cases counted twice, and an erasure missed half

This is the design of 0.6.0. [A fixed setting](../digests.md) has replaced it, with its tests.

**Found by** the project's own records, and shown on real nodes by an independent test of the known losses.

**How it showed.** 1,000 SHA-256 digests in lower case, and the same in upper case in another batch, gave an exact reach of 2,000. After `erase --fold-case`, 1,000 pairs were left.

**Cause.** Each batch had its own `IdRules`, and `reach load` switched the gateway's off, having run its own.

**Fix.** The catalog keeps the case of the first digests that were added, for each length (`DigestCases`, `Command.MatchCases`). `CaseGuard` refuses a batch in another
before any of it is saved, and asks the catalog only until it knows the answer. The loader waives only the rules that its user has, for which `padded_ids` is new. `--upper-case`
is the remedy in a cluster of upper case. A backup carries the cases to its restore. An erasure takes a digest in both cases, so it also covers what is stored already.

**Dropped.** Folding at the gateway needs no refusal. But a cluster that holds upper case would then count each household twice, miss its removals, and take in
households that were erased in upper case. One case for all lengths would refuse lower-case email digests beside Apple's upper-case device IDs, which cannot collide.

**A failed try.** At first, letters of both cases were a third case that could be settled. An independent test of the fix sent one such digest to a new cluster, which then refused
every good one for good, and the Kafka consumer stopped. Such a digest settles nothing (`DigestCaseTest.aDigestWithLettersOfBothCasesSettlesNothing`). It was then stored as written
if it came first, and counted apart from its folded form. Folding it needs a case that is not yet known, so it is refused, with the remedy, unless it is meant as written (`anEarlyDigestInMixedCaseIsNotCountedApart`). The consumer folds it.

**Digests from earlier releases.** Only fingerprints are stored, and they do not show a case. But a batch has its IDs. So while a length has no case, `CaseGuard` asks the shards for up to 128 KiB of the batch's digests in
both cases, and refuses it if they hold more in the other. That first batch takes two rounds for each length, and gets 503 while a group is missing.

At first the case that the shards held was settled at once. An independent test of the fix removed 50 upper-case strays from a lower-case cluster, and its usual feed was refused for good. A batch's own IDs
are no fair sample, so what the shards say holds for that batch alone. The test also found that one length could fill the sample. Each has its own.
A further test then had a file refused, while a later batch of it, with only new households, settled the wrong case. So a batch that would add 200 or more stored households in the other case settles theirs. A batch of new ones
that commits before that still wins.

**A first batch of new households** settled its own case for good, and the usual feed was then refused, with advice that would have doubled it. Now the catalog notes such a case as a guess (`Command.GuessCase`), with
the snapshot before it, which holds only earlier digests. While that is kept, batches look there: 200 households in the guessed case confirm it, and 200 in the other correct it. Later, only a batch that would be refused asks,
and can correct it in the same way. A batch that keeps another case apart on purpose ends the guess (`theUsualFeedCorrectsACaseThatWasGuessedFromNewHouseholds` and the four tests after it).

An independent test on a cluster that was upgraded from 0.5.0 found three ways in which the usual feed did not correct a guess.

| how it showed | cause | fix | test in `DigestCaseTest` |
|---|---|---|---|
| A feed with 20 segments for each household was refused, and the advice doubled it. | The sample kept repeats, so it had under 200 households. | It keeps distinct IDs. | `aFeedWithManyRowsForEachHouseholdCorrectsAGuess` |
| One batch of it with `verbatim_ids` made the wrong guess final. | Such a batch was never looked up, and passed for one that is kept apart. | It is looked up, and ends the guess only if it is mostly of new households. It first corrected the guess too, but an independent test showed a side feed overturning a right one. | `aFeedThatIsMeantAsWrittenNeitherOverturnsAGuessNorEndsIt` and the two after it |
| A removal was refused, and with the advice it removed nothing. | Only a batch that added was judged by what the shards hold. | A removal is held to the stored case, for that batch alone. | `householdsAreRemovedInTheirStoredCaseWhateverWasGuessed` and the one after it |

| try | why it was dropped |
|---|---|
| Settle nothing until a batch finds a household. | It soon finds those of the first batch. Until then two new feeds could overlap beyond the sample. |
| Refuse a first batch that finds none. | It is also every first feed of digests in a cluster of other IDs. |
| Let any later batch correct the case. | Two stored feeds in different cases would take it from each other. |
| Let a removal correct it. | Removing 200 strays would bar the usual feed for good. |
| Let no batch with `verbatim_ids` end a guess. | A feed that is kept apart would take the case with its second batch. |
| Let a single household correct it. | One stray would bar the usual feed for good. |

**Open.** The households of the batches before a correction stay in the wrong case, since nothing told them from new ones. Batches of under 200 stored households correct nothing, and a restore makes a guess final.
Households that are stored in both cases count twice until one is removed. A removal beside adds misses them in the same way.
`aFirstBatchOfOtherHouseholdsDoesNotSettleAnotherCaseThanIsStored` is expected to fail. [Strays](strays-make-a-wrong-case-final.md), [removals](removal-in-a-guessed-case-misses.md) and [second feeds](stored-feed-is-told-to-change-its-case.md) have their own entries.

**Cost.** One more command in the catalog for a gateway's first batch of each length. After a guess, each batch takes two more commands and two lookups for the pin period. A batch with `verbatim_ids` in another case than the cluster's takes two more commands, and two lookups while that is a guess. An erased digest takes two fingerprints. Two feeds of one length in different cases
need `verbatim_ids`, and so does a feed in mixed case that earlier releases took. The manifest's checkpoint and a backup's list each have one more field.

**Tests.** `DigestCaseTest`, `DigestCaseIT`, `ErasuresTest.aDigestIsErasedInBothCasesUnlessItIsMeantAsWritten` and `WaivedRulesTest`.

**Failed try.** An independent test of the fix found that a batch refused for a reused key settled the case for good. Settling it later, just before the commit, still left
a batch that then failed, and a load that was abandoned. So the cases travel in the commit, and the catalog judges and settles them with the batch (`CaseTable`). A load keeps its own until it commits. A batch with
`verbatim_ids` settles a case too, and is never refused. Another test found that a digest which a batch only removed settled the case, if the batch added anything. Only added rows count.
