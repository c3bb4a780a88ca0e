# `forget` took the last gateway

**Found by** an independent test of the operator's tools.

**How it showed.** `status` stayed healthy, and backups got 503. A forgotten name cannot be used again, and its node is never ready.

**Cause.** Only a drain counted the nodes that remain, and a drained gateway still serves.

**Fix.** The request gets 409. From format level 8 the catalog checks it too, so two requests at once cannot take the last two.

**Test.** `VoterChangesTest.theLastGatewayIsNotForgotten`.
