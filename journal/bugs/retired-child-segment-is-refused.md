# A list could not name a deleted child segment

**Found by** an independent test of the clients.

**How it showed.** With `Autos` live and `Autos|Used` deleted, exclusions, reverts and repeated deletions of the child were refused. No release had it.

**Cause.** A line that is no segment, but whose first cell is one, may be a row with no header. A search shows only segments that have pairs.

**Fix.** A live sibling, such as `Autos|New`, shows that `|` or `;` is part of IDs.

**Still open.** A child with no sibling needs quotes. Telling it from a row needs a way to ask for the names that the cluster once had.

**Tests.** `CommandsTest.aDeletedChildWithASiblingIsOneId`, and `aDeletedOnlyChildIsOneId`, which is expected to fail.
