# A change whose sender has gone undoes a later one

The manual admitted it for adds. An independent test of the known issues showed it in both directions, with a paused gateway: for an add with no key, for
`load` and `load --remove` that had given up, and for a Kafka consumer that was killed.

## Cause

A request waited in the kernel, and its time began when the gateway read it. A key stops only a second copy, and this was the first.

## Fix

**The connection.** `BlockWriter` asks whether each sender is still there before it stores a block, and again just before the commit. If one has gone, the others
are written without it. `Administration` asks before each command. This needs nothing of the client, but a proxy defeats it, and so does a pause after the check.

**The fence.** Nothing shows whether a sender has gone, so the catalog refuses a change that arrives after one that it could undo, with 412. A sender that is still there
reads a new mark and sends it again. `FenceTable` has the rules, and holds seven numbers however many senders there are. It also bars a copy that outlives its key.

| design | why not |
|---|---|
| A sender's name and a sequence number | Two runs of a command share no name. With a default name, commands that run side by side would shut each other out. |
| The client withdraws what it gives up on | A killed client cannot, nor one that gave up because it reaches nobody. |
| A time limit on each request | The successor would have to wait it out. |
| Always refuse after any opposite change | A bulk load beside a feed of removals would never commit. So a change yields first to all, then only to new senders, then to none. |
| Count time in snapshots | Tokens, drains and a rollout that changes nothing make none. |

Commands from older releases do not move the mark. Voters replay them from different checkpoints, and would count differently.

The Kafka consumer has a further case: one that is alive but has lost its partitions would renew its fence. So it uses only marks that it read before a
commit that Kafka took from it, and a consumer that is given partitions counts as a new sender.

## Failed tries

An independent test of the fix found two holes in it.

**One block.** All of a block's requests were judged on the table as it was before the block. A held copy that came 3 ms after its successor shared its block, and undid it in
21 of 30 rounds. `RequestTables.judge` goes through them in order, on a copy of the table. The other tables need no such care: a block has no key twice, and a load ends in a block of its own.

**Another cluster.** Every cluster's mark began at 0, so a copy from before a rebuild passed once the new mark had caught up, and deleted restored pairs. A loss of commits used
marks again in the same way. The mark leaps by a hash of the cluster's name at its founding, a restore's end and a loss, and all before the leap counts as forgotten. Naming the
cluster in the header would have changed every client, and missed a restore. The cost is one 412 for a change that is under way at a leap. Since a rebuilt cluster's marks can be lower
for good, `Sender` lowers its `began` once, or it would pass for a new sender at every change.

## What stays open

**A change with no fence that a proxy holds.** A gateway gets the same bytes at the same time on an open connection, whether they were sent just now or before the
later change. In the first case they must be saved. So no fix is possible, short of refusing every request without a fence, which would break released programs.

**A fenced change under contention.** After a 412 it yields only to senders that began since, and after five to none. If a proxy then holds it and its sender
goes, it can undo a change of the others. Closing this needs the catalog to know which pairs a change touches, or to make other senders wait.
A limit on a fence's age was weighed. One short enough to matter would refuse each slow upload five times, and a copy that is held for less would still pass.

`LateCopiesTest` has a test of each that is expected to fail.

## Cost

One more round trip for each change, and a second upload after a 412. A client that closes its sending side before the answer gets 503, and one that pipelines a
request behind a change may have its connection closed after the first answer. Queries have both rules too.

## Tests

`LateRequestsIT` holds changes in a proxy, for `load` and the consumer. `LateCopiesTest` has every kind of change, `FencesTest` the rules, `ReachClientTest` and `SenderTest` the client, and
`GatewayViewTest.aBatchWhoseSenderGoesWhileItsBlockIsStoredIsLeftOutOfTheCommit` the last check.
