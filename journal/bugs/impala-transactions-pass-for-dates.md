# Impala's transactions passed for dates from number 1,000 on

**Found by** an independent test of the fix for Hive's tables, with folders that were laid out by hand.

**How it showed.** `base_1000` and `base_1001` both loaded, so overwritten rows came back.

**Cause.** Impala does not pad its numbers, and four to six digits were left alone so that `base_2027` loads.

**Fix.** A `base_N` folder of any length is refused if it has a file that is named as Impala names its own. The form of those names is from public examples, and no real Impala was run.

**Cost.** None.

**Test.** `LoaderTest.transactionsOfAnImpalaTableAreRefusedWhateverTheirNumber`, whose three cases load without the fix.
