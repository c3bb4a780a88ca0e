# `load --op-column` reordered a pair whose UUID came in two cases

**Found by** an independent test of the clients and connectors.

**How it showed.** One file added 2,000 lower-case UUIDs, and later removed them in upper case. The command exited with 0, and 841 to 900 of the pairs stayed.

**Cause.** A row's lane was chosen by the household's bytes as written, and lanes race. Since 0.7.0 the gateway folds digests and UUIDs, and the command no longer does.

**Fix.** The lane is chosen without regard to case, for every ID. Asking which IDs the cluster folds would tie the order to a setting that can change during the load, and two households in one lane do no harm.

**Cost.** One copy of each ID in an ordered load.

**Test.** `RemovalsTest.allSpellingsOfADigestStayInOneLaneAndSoInOrder`, in `reach.load`.
