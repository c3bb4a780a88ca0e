# During an upgrade, a live pin got 410 while its gateway was starting

**Found by** a reading of [the fix for silent gateways](silent-gateway-makes-a-pin-gone.md), and by an independent test of it.

**How it showed.** The only gateway of 0.7.0 was restarted while the shards were paused. A pinned plan got 200, then 410, and then 200 again.

**Cause.** A gateway that is not ready gives the same empty reply as one without the solver.

**Fix.** Before a 410, each other gateway is sent a count of a future snapshot, which only a ready one refuses. Any that is not ready makes it 503. If all are, the query is passed round once more. The same case now gives 200, 503 and 200, and 410 after the roll.

**The option that lost.** A new reply for "not ready" would not help, since the gateway in question runs 0.7.0.

**Cost.** Until `reach upgrade`, such a 410 takes two more calls to each gateway.

**Test.** `ForwarderTest.aPinIsGoneOnlyOnceEveryGatewayIsReadyAndLacksItsSolver`, which fails without the fix.
