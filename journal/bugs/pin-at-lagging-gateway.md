# A gateway that was catching up gave a pinned plan another answer

**Found by** an independent test of the store.

**How it showed.** A plan pinned before a deletion gave 5,100 households, and then 200 at a gateway that had been paused. A pinned count got 422.

**Cause.** After a leap, the solver waited only for the names below its table's limit. The table ends at the last segment that has a pair, so later names whose segments
had been emptied were not waited for, and the pin's IDs and prefixes were resolved without them.

**Fix.** A leap reads every name committed so far before it publishes its sizes. A name is committed before any batch that uses it, so that covers every earlier snapshot.

**Also checked.** Steps come one snapshot at a time, and list every segment with a changed pair, so their limit is enough. `Named` and `Prefixes` look again at the names that
arrived after the query was parsed. Deletions read all names first. The guard against swapped columns [did not](lagging-gateway-refuses-batches.md). The check of the limit on names read the table's size
after its look-up, so that names which arrived between the two counted twice; it reads the size first.

**Cost.** One read of the catalog for each leap.

**Test.** `ManyGatewaysTest.gatewayLeapsOnlyWithEveryNameEvenIfItHasAllThatHoldPairs`.
