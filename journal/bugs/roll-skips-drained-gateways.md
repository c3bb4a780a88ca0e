# The roll skipped drained gateways, which then answered 400

**Found by** an independent test of upgrades. A node that is also a gateway was drained of its shards and left running. `upgrade --next` never listed it, and `upgrade` raised the level without it. It then answered 400 for good, with `/readyz` at 200.

**Cause.** The roll took "may be off" for "is off". The old node was meant to stop when it read the new level, but could not parse the reply that had it. Its links stayed open, since levels are compared only in a greeting.

**Fix.**

- Every node that answers the leader is listed, and holds the upgrade back, drained or not. That covers drained deputies too. It goes by the status, which the older release gives.
- The command checks this itself before it asks, since its request may reach the very gateway that is old.
- A link is closed within a tick once the cluster has a level that its peer lacks. An old node that cannot read the level then answers 503, and is not ready.

A cluster is healthy without its drained nodes, so `--next` could have listed the last ready gateway while the one before was still starting. It now waits up to a minute for that.

**Left.** A drained node that is down during the roll cannot be listed. On the older release it is refused at every greeting, and says that it needs the newer one.

**Cost.** That minute, once, where the only other gateway is drained and off.

**Tests.** `UpgradeOrderTest.aDrainedNodeIsRolledAndHoldsTheUpgradeBackOnlyWhileItRuns` and `theLastReadyGatewayWaitsForADrainedOneThatMayBeStarting`, and `LinkTest.aLinkEndsOnceTheClusterHasALevelThatThePeerLacks`.
