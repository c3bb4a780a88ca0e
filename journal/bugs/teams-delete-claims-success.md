# With a team's token, delete said "Deleted" when nothing matched

**Found by** an independent test of teams' tokens, on 0.7.0.

**Cause.** The command finds unknown IDs by a count, which a producer may not ask. It took the 403 to mean that all matched.

**Fix.** It then searches for each ID.

**Test.** `CommandsTest.deleteFindsWhatMatchedNothingWithATokenThatMayNotCount`.

**Cost.** A search for each ID. Once one has matched it stops at 1,000, and says so.
