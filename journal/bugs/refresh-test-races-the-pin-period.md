# A test of reverts raced the pin period

**Found by** a run of `./reach test` at `93759673` on a saturated machine. `RefreshIT` expected "never had snapshot 5", and got "snapshot 5 is no longer kept".

**Cause.** The test set the pin period to 60 s, and then reverted to a snapshot that never was. It had taken 130 s, so the first snapshots had expired, and every lower number is then called no longer kept. Both are refusals that change nothing.

**Fix.** The test reverts before it shortens the period. Its assertions are the same.
