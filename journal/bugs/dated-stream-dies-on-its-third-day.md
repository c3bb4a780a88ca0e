# A stream with a day column died on its third day

**Found by** an independent test of feeds, which moved the command's clock. Today's rows were refused as "after tomorrow".

**Cause.** The date was read once, when the input was opened.

**Fix.** It is read again whenever a row is later than it.

**Test.** `DaysTest`.
