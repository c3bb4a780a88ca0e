# A removal in a wrongly guessed case removed nothing

**Found by** an independent test of [the rule on digests' case](digests-in-two-cases-count-twice.md), on a cluster that was upgraded from 0.5.0.

**How it showed.** The cluster held upper case, and a first batch of new households had guessed lower. A removal of stored households in lower case got 200 and removed nothing, if it had under 200 of them or came after the pin period.

**Cause.** A gateway stopped asking about a guessed case once the snapshot before it had gone. Until then it used the threshold for correcting a guess, though a removal corrects nothing.

**Fix.** While the case is a guess, a batch that only removes is held to the case in which more of its households are stored at the newest snapshot. The refusal names that case, and a batch in it is taken.

| idea | why not |
|---|---|
| Remove each digest in both cases, as an erasure does. | It would take out households that are kept apart on purpose. |
| Look up the removals of a batch that also adds. | A guess that nothing confirms stands for good, as for a new cluster's second length. Its feed would ask in every batch. Those removals miss as its adds count twice, which is in the known issues. |

**Cost.** While a case is a guess, a batch that only removes takes two more commands and two lookups, and waits 2 s while a group is away.

**Test.** `DigestCaseTest.aLateRemovalInAWronglyGuessedCaseIsRefused` and `soIsARemovalOfOneHousehold`, which get 200 without the fix. The two tests after them guard its edges.
