# A restore that was given up began when a paused gateway woke

**Found by** an independent test of the operator's tools.

**How it showed.** A restore of the wrong backup hung at a paused gateway, and was stopped. When that gateway woke, it threw out the right restore, and the cluster opened with the wrong backup. A failed `backup --take-over` likewise ran 65 s later.

**Cause.** Any request started its order, however old it was. The [fixes of late changes](late-change-undoes-later-one.md) had left out these two routes.

**Fix.** A gateway drops a request whose connection has closed. An order also begins only with a request that arrives after an earlier one was answered, since held copies arrive together. A ticket for the sender to return would be tighter, but programs are told to repeat the same request.

**What is left.** A proxy that holds two copies, and releases them 1 to 30 s apart, looks like a live sender. That is a change with no fence.

**Cost.** Each backup and restore takes a second longer, and so does the refusal of a bad place.

**Tests.** `JobsTest.aJobThatAwaitsALiveCallerBeginsOnlyAfterASecondPoll` and `BackupPlaceIT.aRestoreWhoseSenderHasGoneNeverBegins`.
