# A verbatim feed of digests stopped while a group was down

**Found by** an independent test of the rule on digests' case, as a lead, and shown on real nodes.

**How it showed.** With every replica of one group away, batches with `verbatim_ids=true` and digests in both cases got 503, though the log takes batches then.

**Cause.** While a length has no [case](digests-in-two-cases-count-twice.md), each batch asked every group which case it holds. A batch in both cases settles none, so such a feed asked for good.

**Fix.** A batch asks only if it could be refused, or could settle the case. A verbatim one that gets no answer in 2 s is saved, and settles nothing.

**Test.** `DigestCaseTest.aBatchThatIsMeantAsWrittenIsSavedWhileAGroupIsMissing`.

**Cost.** While a group is away and a length has no case, each verbatim batch in one case waits those 2 s.
