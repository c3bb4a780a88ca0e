# A request that was cut off in its headers sometimes got 400

**Found by** a test that failed once.

**How it showed.** 400 with "Early EOF". A client takes that for final, though another copy of its change may be saved.

**Cause.** Jetty mostly closes such a connection with no answer, but now and then its 400 gets out.

**Fix.** That answer is now 503, as for a body that is cut off.

**Cost.** None.

**Test.** `BatchesTest.aRequestCutOffInItsHeadersGetsNoFinalRefusal`, which now makes 1,000 attempts.
