# A dead voter could not be replaced during a restore

**Found by** an independent test of backups.

**How it showed.** `voter replace` and `voter list` got 503 until the restore had ended.

**Cause.** `/v1/voters` was missing from the paths that stay open meanwhile.

**Fix.** It is among them. The other closed paths show or change pairs, or settings that the restore replaces. `/v1/upgrade` was first left closed. An independent test then found that an unfinished restore and a backup of a newer format each demanded the other, so it is open too.

**Cost.** None.

**Test.** `BackupsTest.aGatewayThatHasNotHeardOfARestoreStillAnswersNothingFromIt`.
