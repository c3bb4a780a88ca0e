# A test of an outage failed by chance

**Found by** a full run of the tests on `54fc46d7`, in `OutageIT.probesMetricsAndStatusAllReportThatMostVotersAreDown`.

**Cause.** The test waits until `/readyz` says that the leader is not heard, and then reads the count of silent nodes. It matched only the words "the catalog's leader", which the new message about the leader's calls has too. That one can come a moment sooner: the silence was 4.97 s.

**Fix.** The test waits for the whole of the message that it meant. Its limits and other assertions are unchanged.
