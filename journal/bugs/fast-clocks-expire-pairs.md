# Clocks that jumped ahead expired pairs for good

**How it showed.** With a lone voter's clock, or most voters', a month ahead, every pair under a rule was swept within seconds. Late batches were dropped as expired, and so were the rows of loads and reverts.

**Cause.** The catalog's date followed any day that most voters showed.

**Fix.** It follows steps of up to two days, and an operator confirms a longer one. Everything that removes or drops pairs goes by the catalog's date, and new pairs get the voters'. See [the design](../date-jumps.md).

**Tests.** `DateJumpTest`, and `ExpiryIT` through restarts.
