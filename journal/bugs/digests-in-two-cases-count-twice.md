# Digests in two cases counted twice, and an erasure missed half

Fixed for digests that this release checks. The case of others is unknown.

**Found by** the project's own records, and shown on real nodes by an independent test of the known losses.

**How it showed.** 1,000 SHA-256 digests in lower case, and the same in upper case in another batch, gave an exact reach of 2,000. After `erase --fold-case`, 1,000 pairs were left.

**Cause.** Each batch had its own `IdRules`, and `reach load` switched the gateway's off, having run its own.

**Fix.** The catalog keeps the case of the first digests that were added, for each length (`DigestCases`, `Command.MatchCases`). `CaseGuard` refuses a batch in another
before any of it is saved, and asks the catalog only until it knows the answer. The loader waives only the rules that its user has, for which `padded_ids` is new. `--upper-case`
is the remedy in a cluster of upper case. A backup carries the cases to its restore. An erasure takes a digest in both cases, so it also covers what is stored already.

**Dropped.** Folding at the gateway needs no refusal. But a cluster that holds upper case would then count each household twice, miss its removals, and take in
households that were erased in upper case. One case for all lengths would refuse lower-case email digests beside Apple's upper-case device IDs, which cannot collide.

**A failed try.** At first, letters of both cases were a third case that could be settled. An independent test of the fix sent one such digest to a new cluster, which then refused
every good one for good, and the Kafka consumer stopped. Such a digest settles nothing (`DigestCaseTest.aDigestWithLettersOfBothCasesSettlesNothing`). Refusing it outright would stop
feeds that earlier releases took, and leave the consumer to drop it or to guess the cluster's case. So one that comes before its length has a case is stored as written, and is
another household than its folded form (`anEarlyDigestInMixedCaseIsNotCountedApart`, expected to fail).

**Open.** Only fingerprints are stored, and they do not show a case. So digests from an earlier release or its backups, or sent with `verbatim_ids` settle nothing, and the
first checked batch after them does. Households that are already stored in both cases count twice until one is removed.

**Cost.** One more command in the catalog for a gateway's first batch of each length. An erased digest takes two fingerprints. Two feeds of one length in different cases
need `verbatim_ids`. The manifest's checkpoint and a backup's list each have one more field.

**Tests.** `DigestCaseTest`, `DigestCaseIT`, `ErasuresTest.aDigestIsErasedInBothCasesUnlessItIsMeantAsWritten` and `WaivedRulesTest`. Expected to fail:
`DigestCaseTest.digestsThatWereStoredUncheckedSettleTheCaseToo`.

**Failed try.** An independent test of the fix found that a batch refused for a reused key settled the case for good. The case is settled after the gateway's own checks, and only if the catalog
judges the request acceptable (`DigestCaseTest.aBatchThatTheCatalogRefusesSettlesNothing`). Settling after the commit was dropped, as two first batches in different cases could both be saved.
So a batch that passes every check and then fails to commit still settles it, and so does one for a load that is later abandoned.
