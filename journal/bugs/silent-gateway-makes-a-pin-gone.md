# During an upgrade, a live pin got 410 while its gateway was paused

**Found by** a reading of the project's history.

**How it showed.** A pinned plan needed the other release's solver, and the gateways of that release were paused or cut off. The client was told that the pin was gone, and so did not ask again.

**Cause.** `Forwarder` took silence for an answer that the gateway lacks the solver.

**Fix.** The pin gets 503 while a gateway that is not drained is silent, and the refusal names it. After `reach upgrade` no earlier build can run, so an earlier solver's pin gets 410 whoever is silent.

**Cost.** Until `reach upgrade`, a dead gateway turns such a pin's 410 into 503, even if it ran the same release.

**Tests.** `ForwarderTest`. The fault harness excuses this 503 exactly where it excused the 410. A roll from 0.7.0 and back, with seed 811, had 51 of them and kept every promise.
