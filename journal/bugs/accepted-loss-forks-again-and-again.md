# An accepted loss began a new history every 3 s

**Found by** an independent test of the operator's tools.

**How it showed.** Four of five voters were emptied and given `accept-loss`, and the survivor got it 17 minutes later. The cluster came back after 1,296 histories, at a snapshot over 2^53, and none of its backups could be restored.
Meanwhile `/readyz` said to start voters that were all running.

**Cause.** A voter takes its bounds anew every 3 s while none leads, and none can until the one with the newest log joins. Each time, it had every voter promise another history, and each of those skips up to 2^44 numbers.

**Fix.** A voter first asks what the others have promised, and proposes nothing if all still owe the same history. None serves a client while it owes one, so that history covers the later acceptance too.
A voter that has accepted the loss now says that the others need the file.

**Not taken.** Going by the voter's own promise alone is unsafe, since the others may have begun that history and served in it.

**Cost.** One more call to each voter for an acceptance. Voters that accept at the same moment can still begin one history each.

**Tests.** `PendingForksTest.oneHistoryCoversEveryAcceptanceUntilItBegins` finds nine without the fix. The two beside it guard its limits.
