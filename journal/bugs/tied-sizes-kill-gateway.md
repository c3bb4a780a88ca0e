# Plans and searches over millions of segments of one size killed a gateway

**Found by** an independent test of plans. With 16M segments of one household each, four plans and four searches at once ended in
`OutOfMemoryError`.

**Cause.** When the last wanted place fell in a tie, `SizeTable.largest` ranked every tied segment, at over 16 bytes each. A query
reserved nothing for its survey.

**Fix.** It keeps only the best so far, in a heap of the wanted size. A plan or search reserves five bits a name before its survey,
and a plan goes on reserving the sets that it keeps. Comparing names is a checkpoint, so a long tie ends at the deadline.

**Elsewhere.** The survey's other lists are bounded by 200,000 segments. A screen's rankings are reserved as they grow.

**Cost.** At 100M names a query starts with 60 MiB in place of 16, so fewer searches run at once.

**Tests.** `SizeTableTest.millionsOfTiedSegmentsAreRankedInLittleMemory` and `LimitsTest.surveyReservesItsSetsAndCanBeEndedAmongTies`.
