# On slow shards, one token's batch timed out behind all of another's

**Found by** an independent test of 0.8.0's fixes, on a crowded machine. Beside one team's 24 uploads of 1M rows, a second saved one of four.

**How it showed.** With the gateway and the shard node on a seventh of a core, the first token saved 19 batches and the second 3. Its refusal was "the shards have yet to apply earlier batches". On two cores nothing showed.

**Cause.** Tokens took turns [for memory](one-token-takes-a-class-of-memory.md), but `SendWindow` went by arrival.

**Fix.** Held batches go in rounds, with one of each token in a round. A token that has had no turn joins the present round.

**Tried first.** Joining the next round. The lone token still waited for two batches, and one of its five got 429.

**Also.** A query that was given up could read its token's name from a request that Jetty had recycled. `Exchange` now keeps the name.

**Left.** Admitted uploads share the cores equally, whatever their tokens, and a flood shortens every token's limit to 15 s.

**Cost.** None with one token.

**Test.** `BackpressureTest.aTokenDoesNotWaitBehindAllThatAnotherHasWaiting`.
