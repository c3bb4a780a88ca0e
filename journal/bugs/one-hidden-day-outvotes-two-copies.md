# One hidden day let a harmed copy replace two better ones

**Found by** an independent test of the third form of healing. No release had it.

**How it showed.** 0.7.0 had left counts of 1,000, 1,000 and 101,000. One pair of another segment was reverted, and the two good copies hid its day in a merge. After the roll all three counted 101,000.

**Cause.** A hidden day in any segment struck a whole copy from the vote, however much worse the remaining copy was elsewhere.

**Fix.** Hidden days decide only between copies that are otherwise alike.

**Cost.** A copy that wins may have hidden days, which come back only with `reach upgrade`.

**What we learnt.** Each form of healing chose one whole copy, and each lost to copies that were harmed in different segments. Only healing segment by segment would end that.

**Test.** `ComparisonTest.hiddenDaysDoNotLetACopyThatLostARenewalWin`.
