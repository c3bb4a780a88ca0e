# One paused node made bulk batches wait over 3 s longer

**Found by.** An independent test of replication, on 0.7.0.

**How it showed.** With one log node paused, the longest wait of 16 producers was 11.5, 6.0 and 8.7 s, against 5.0, 2.6 and 2.9 s.

**Cause.** Every round of heartbeats waited a second for the silent node. So gateways heard late that a batch was applied, and their windows took that for the replicas' speed.

**Fix.** A node that has let a heartbeat time out is still called, but awaited for only 150 ms, by the leader and by deputies. Its call stays open, and an answer at any time earns it the full wait again.

**Options.** Leaving it out and pinging it, as with drained nodes, would keep bulletins from a node that is only slow.

**Test.** `PausedNodeTest.producersStillHearSoonOfWhatTheReplicasHaveApplied`.

**Cost.** A slow node that returns may count as silent for one more round.
