# A rate card saved prices that had ended

**Found by** an independent test of the clients.

**How it showed.** `describe` took a row with `is_deleted`, `valid_to` or `op` for the current price. No release had it.

**Cause.** Once a card could have other columns, they were ignored without the checks of a load.

**Fix.** They go through `OtherColumns`.

**Test.** Three cases among `RateCardTest`'s refusals.
