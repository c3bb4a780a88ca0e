# An erasure took its household's days from earlier snapshots

**Found by** a reading of the journal of expiry, which admitted it.

**How it showed.** The model test of days excused erased households. Without that excuse it failed on every seed: at a snapshot from before the erasure, a pair had an older day or none, by when the store had merged.
A backup of such a snapshot still has the pair, so after a restore it would expire early or late.

**Cause.** Every merge of days dropped the records of all erased households, though their pairs stay readable until the pins expire.

**Fix.** A merge drops only those whose erasure is older than every kept change (`ExpiredErasures`). A purge waits for that anyway, so it ends no later.

**Cost.** A store with days reads each kept change log once more, up to the last erasure, to count them. A merge within the pin period no longer spares the purge its own.

**Tests.** `DaysTest`, `LostDaysTest` and `ReplicasAgreeTest`, now that `DatedHistory` has no such excuse.
