# A few strays made a wrong case of digests final

**Found by** an independent test of [the rule on digests' case](digests-in-two-cases-count-twice.md), on a cluster that was upgraded from 0.5.0.

**How it showed.** The cluster held its households in upper case, and a few in lower. The first batch after the upgrade was in lower case, and named one of those. The usual feed was then refused for good.

**Cause.** It took 200 stored households to correct a guess, but one to confirm it, or to settle a case with no guess at all.

**Fix.** Both take 200.

**Wrong guess.** This was first left open, since a few strays look the same as a few households of the usual feed. They do, but nothing has to be decided on so few.

**Cost.** A feed whose batches each name under 200 households from before the upgrade is looked up for the whole pin period, and not once. Until a batch confirms its case, a stored feed in the other can still take it.

**Test.** `DigestCaseTest.straysInAFirstBatchDoNotBarTheUsualFeed`, which gets 400 for the usual feed without the fix. `aGuessThatManyEarlierHouseholdsConfirmIsFinal` replaces a test in which one household confirmed a guess.
