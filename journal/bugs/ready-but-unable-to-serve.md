# Nodes that could not serve were called ready

**Found by.** Independent tests of routine operations and of disks, on 0.7.0.

**How it showed.** In four ways:

1. A replaced pod passed `/readyz` while its name did not resolve. The next was evicted, and batches waited 23 s.
2. `status` was healthy before a restarted gateway listened.
3. It was healthy after a stopping gateway had closed its port.
4. A gateway with no disk space for names refused every request, and passed `/readyz`.

**Cause.** The reply to a node's own call counted as hearing the leader. Heartbeats had a readiness of their own, without the listener and the rehearsal. Only the log and shard roles were asked about the disk.

**Fix.** A node is ready only once the leader has called it, and one that is no gateway only while that goes on. A mere gateway is spared, since it serves through a follower. `/readyz` and `GatewayHealth` share one condition. The names' files report a full disk, which `status` names from level 8 on.

**Test.** `ReadinessTest.aRestartedNodeIsNotReadyUntilItCanBeCalled` and `aGatewayWithNoRoomForNamesIsNotReadyAndTheStatusSaysWhy`, and `GatewayStopIT`.

**Cost.** `status` waits up to 3 s longer for a restarted gateway's rehearsal.
