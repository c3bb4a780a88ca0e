# A rate card saved prices that had ended

**Found by** an independent test of the clients.

**How it showed.** `describe` took a row with `is_deleted`, `valid_to` or `op` for the current price. No release had it.

**Cause.** Once a card could have other columns, they were ignored without the checks of a load.

**Fix.** They go through `OtherColumns`. That missed names such as `effective_date`, so a segment's rows must also agree wherever a column is ignored.

**Test.** Four cases among `RateCardTest`'s refusals.
