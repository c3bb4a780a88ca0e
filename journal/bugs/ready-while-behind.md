# `/readyz` was 200 on a shard node that was far behind

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** A restarted node was ready while it lacked all 50 batches that it had missed. A rolling restart that waits for `/readyz` could stop a group's last current replica.

**Cause.** Readiness asked whether each replica was verified, and not how far it had applied the log.

**Fix.** `ReplicaLag` sets the replicas a goal: the newest snapshot that the node knows of, and then the next. The node is ready once they have reached the first, and while the last that they reached is under 30 s old by the catalog's time.

**Options that lost,** neither built. The 3 s that `status` uses would take a node that is also a gateway out of a load balancer during any bulk load. Waiting only once, at the start, would miss a node that was paused or is behind a slow link.

**Cost.** A restarted shard node is ready later, by the time that it takes to catch up.

**Test.** `ReadinessTest`, which also shows that the node becomes ready again.
