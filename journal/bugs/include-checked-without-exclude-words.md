# A valid plan got 400, since include was checked without exclude.words

**Found by** a review of the design, and shown by an independent test of prices, on 0.7.0.

**How it showed.** An included segment under an excluded prefix was refused, though it lacked the excluded words. So was a team's saved question, which gets its token's prefixes.

**Cause.** The gateway checked the prefixes alone.

**Fix.** With words, the check is left to the solver, which already made it. It costs nothing.

**Test.** `QuestionsTest.anExcludedPrefixThatWordsNarrowMayHoldAnIncludedSegment`.
