# A list could not name a deleted child segment

**Found by** an independent test of the clients.

**How it showed.** With `Autos` live and `Autos|Used` deleted, exclusions, reverts and repeated deletions of the child were refused. No release had it.

**Cause.** A line that is no segment, but whose first cell is one, may be a row with no header. A search shows only segments that have pairs.

**Fix.** The command asks `GET /v1/segment-ids` whether the line was ever an ID. Another line of the list that is an ID with that `|` or `;` also settles it. A field in the search's answer was rejected, since a name that arrives later would change a pinned answer.

**Failed try.** At first any live sibling, such as `Autos|New`, showed that `|` is part of IDs. An only child was still refused, and the exclusion row `Autos|Auto intenders` passed for an ID and excluded nothing. That rule remains only for gateways of 0.7.0.

**Cost.** A child that the cluster never had needs quotes, if no other line shows the taxonomy. It has the bytes of that row, and the cluster knows neither, so no fix is possible. `aChildThatTheClusterNeverHadNeedsNoQuotes` is expected to fail. A deleted child at first explained only the lines below it (`aDeletedChildExplainsALineAboveIt`).

**Tests.** `CommandsTest.aDeletedOnlyChildIsOneId`, `anExcludedRowOfAnIdAndItsNameIsNotTakenForAChild` and `SegmentIdTest`.
