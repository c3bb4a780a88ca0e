# A replacement hid what it had emptied

**Found by** an independent test that tried other projects' public reports on Reach.

**How it showed.** All rows of one segment had expired, so `load --replace-prefix` rightly emptied it. It said "with 6,000 pairs, and emptied 0 segments", and 3,000 were left.

**Cause.** The summary gave the rows that were read, and as emptied only the segments that the files did not name.

**Fix.** It also gives the pairs that are left. If rows were dropped, it asks which of the segments have no household, and names them. With a token that may not count, it says that it emptied any whose rows had all expired.

**Cost.** One count after a replacement that dropped rows.

**Test.** `ReplacerTest.aSegmentWhoseRowsHaveAllExpiredIsNamed`.
