# A restore missed erasures that were confirmed as saved

**Found by** independent tests of backups and of recorded histories. The second case was a known limit.

**How it showed.**

1. An erasure came while its place was away, and reached it with the next backup. That backup broke, and its list was deleted as the manual said. A restore of an older one had the households again.
2. If both copies of a file of erasures went, a restore could not notice.
3. A mount that went between the check and the write left hashes on the local disk. Had it come back in time, the erasure would have been confirmed.

**Cause.** In the first, only that list named the erasures. In the second, nothing named the file. In the third, each step found the place anew by its path.

**Fix.**

1. Before it writes its list, a backup adds to `erasures/` every household that neither that nor the oldest backup has. It goes by the place's contents, so it also mends what 0.9.0 left out, and files that were lost. Writing only what the catalog knows to be lacking would have done neither. Reading spare lists at a restore was dropped, since failed backups leave those too.
2. Each file has an empty receipt under `backups/`, which any copy of a place must have. A restore refuses if a receipt has no file, unless a backup that it uses is later. A third full copy would have gone with the others when a copy leaves out folders that it does not know.
3. A gateway opens the place's folder once. It finds the newest list, writes and reads back through that handle.

A place that goes back as a whole, with its receipts, is the same bytes as one that never had the erasure. No restore can tell those apart.

**Cost.** An erasure writes a third, empty object. A backup with erasures that the oldest lacks reads the files of erasures.

**Tests.** `ErasureLogTest`: `erasuresThatCameWithABackupOutliveItsListAndAPrune`, `theLossOfBothCopiesIsNoticedUntilABackupHasMendedIt`, `nothingIsWrittenUnderAnAbsentMount` and `aWriteStaysInThePlaceThoughItsMountGoesMeanwhile`.
