# A change whose sender has gone undoes a later one

The manual admitted it for adds. An independent test of the known issues showed it in both directions, with a paused gateway: for an add with no key, for
`load` and `load --remove` that had given up, and for a Kafka consumer that was killed.

## Cause

A request waited in the kernel, and its time began when the gateway read it. A key stops only a second copy, and this was the first.

## Fix

**The connection.** `BlockWriter` asks whether each sender is still there before it stores a block, and again just before the commit. If one has gone, the others
are written without it. `Administration` asks before each command. This needs nothing of the client, but a proxy defeats it, and so does a pause after the check.

**The fence.** Nothing shows whether a sender has gone, so the catalog refuses a change that arrives after one that it could undo, with 412. A sender that is still there
reads a new mark and sends it again. `FenceTable` has the rules. It also bars a copy that outlives its key.

| design | why not |
|---|---|
| A sender's name and a sequence number | Two runs of a command share no name. With a default name, commands that run side by side would shut each other out. |
| The client withdraws what it gives up on | A killed client cannot, nor one that gave up because it reaches nobody. |
| A time limit on each request | The successor would have to wait it out. |
| Always refuse after any opposite change | A bulk load beside a feed of removals would never commit. So overtaken changes get a turn, as below. |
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
cluster in the header would have changed every client, and missed a restore. The cost is one 412 for a change that is under way at a leap. 

**Yielding less.** At first a change yielded, after one 412, only to senders that began since, and after five to none. That ended starvation, and gave the fault back among busy senders: a held
second attempt undid a running feed's removal. The catalog cannot tell a slow attempt from a held one whose sender has died. So either the attempt is refused or the other change waits.

Every attempt now yields alike, and an overtaken change gets a `Turn`, during which changes that would overtake it wait at their gateways. Those that waited form the next turn together. The cluster knew of all of
them before any renewed its fence, so they cannot bar each other, and the wait does not grow with their number. If a turn runs out, its members are overtaken again. So the clock decides only who waits.

| design | why not |
|---|---|
| Bar only changes that touch the same pairs | A filter that tells two batches of 100,000 rows apart needs over a billion bits, in the catalog's log. Segments are too coarse, as feeds share them. |
| One change at a time, in order of arrival | Eight lanes of eight senders would wait for 63 commits each. |
| Take each sender's word for when its change began | A consumer reads its mark before the messages that it sends. |

A waiting change holds room in its gateway, which the turn's own change may need. So it gets 429 as soon as any other request waits for room. A client's own changes
do not bar each other (`sender`), or a load with eight lanes would send everything twice.

Settings first took no turns, since they are rare. But details count as settings, and feeds send those. A change of voters waits about 2 s for a silent node's status, so beside such a feed
a paused voter's replacement got 412 seventeen times in a row, until the test was stopped. A setting with no fence also got 412 during the turn of some details. So all changes now take turns.

At first every repeat was a whole upload. An independent test of the fix loaded at 12 Mbit/s beside one removal every 2 s. The eight repeats shared the link and outlasted the turn, so the load failed, and
the removals waited for 15 s. A gateway now keeps an overtaken batch (`KeptBatches`), and the repeat has no body. It is judged by its own fence like any other. Sending one batch at a time would still have doubled the bytes.

**A deletion in a shared block.** An independent test of clients found that a held add and a later deletion could share a block. The catalog judged them in that order, and passed both. But a store
applies a block's shared records first, so the add came last. A deletion has a block to itself. The other shared records are a load's end, which had one already, and its list of segments, whose order does not matter.

**A revocation that finds nothing.** An independent test of the core saw in the code that a 404 barred nothing, so a held request could make the token after an operator had made sure that it was gone. A keyed 404 counts as a change of settings.

**A key that is forgotten.** A late copy got 412, but a sender that was still there renewed it, and the change was made twice. `began` is the change's first attempt, and a repeat gets 410 if a key from since
then is forgotten. A program that repeats a key in a new call, with a new `began`, is bound by the hour for which keys are kept.

## What stays open

**A change with no fence that a proxy holds.** A gateway gets the same bytes at the same time on an open connection, whether they were sent just now or before the
later change. In the first case they must be saved. So no fix is possible, short of refusing every request without a fence, which would break released programs.

It is a [stated limit](../../docs/api.md#fences). Refusing unfenced changes only once a cluster has had a removal would let one team's first replacement stop another's feed.
`LateCopiesTest.aHeldAddWithNoFenceUndoesNoLaterRemoval` is expected to fail.

Three more ideas were weighed for 0.8.0. Each must treat those two cases alike, and so loses a sound add.

| idea | what it loses |
|---|---|
| Drop the adds of a pair for some minutes after its removal | A household that really comes back. A proxy can also hold a request for longer. |
| Take the connection's age for the fence | A proxy connects only when it delivers. A kept connection's new add would look old. |
| Go by the `Date` header, or a time in the key | Few clients send one, and a slow clock would get its adds refused for good. |

## Cost

One more round trip for each change, and a second upload after a 412. Senders whose changes could undo each other are refused nearly every one once, and wait for one turn. A sender that
goes in its turn holds the opposite changes up for about a second, or at most 16. A sender that repeats the whole body, and takes longer than that, is refused while opposite changes keep coming. Kept batches take up to 1/16 of a gateway's heap.

A client that closes its sending side before the answer gets 503, and one that pipelines a
request behind a change may have its connection closed after the first answer. Queries have both rules too.

## Tests

`LateRequestsIT` holds changes in a proxy, for `load` and the consumer. `LateCopiesTest` has every kind of change, `FencesTest` the rules, with eight senders in a random order, `ReachClientTest` and `SenderTest` the client, and
`GatewayViewTest.aBatchWhoseSenderGoesWhileItsBlockIsStoredIsLeftOutOfTheCommit` the last check.
