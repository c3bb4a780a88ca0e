# Truncation: deleting blocks without trusting a dead disk

## The problem

Once a block is deleted, the shard replicas are its only copies. The dangerous history is short: three replicas report a
flush, one is wiped and restarts, and the report or the decision made from it arrives late. The catalog makes this
likelier than it sounds, because a command that timed out can still be applied at any later time.

## Options

These were weighed on paper; only the last was built.

1. **A flush record in the catalog for each replica.** Simple to reason about, but 600 replicas flushing every 5 s are
   120 Raft commits a second that say almost nothing.
2. **Nodes push reports, and the truncation lists the boots that it relied on.** Each record then carries 600 boot
   numbers. A pushed report also has no known age, and that matters for the status too: `up` returns on `healthy`, and the
   user wipes the next disk at once.
3. **The leader polls, and one counter guards the decision.** An answer to a call made in this round is fresh without
   any clock. The manifest counts boots and placement changes in one *epoch*, and a truncation names the epoch that it was
   decided on. The record is two numbers.

The cost of the single counter is that any node's restart voids the decision in flight. The next round, 0.4 s later,
decides again.

A boot number is the epoch at which the catalog applied the node's `Boot`. We first wanted a random id, but a late repeat
of an old process's `Boot` would then make the old id current again. With a counter, a repeat only gives the node a
number that it never heard, the heartbeat tells it so, and it asks for another.

`ScenarioTest.truncationDoesNotTrustAWipedDisk` plays the history above. With the epoch check planted out, the invariant
fails.

## What it cannot do

A disk that is harmed between its node's answer and the commit, with no restart yet, still counts. No protocol can know
of that, and it is the same as harm just after the truncation: two copies are left and the scrub finds the third.

## Orphans and retries, with one window

Making commits idempotent after truncation needs a memory of ids, and collecting orphans needs a record that bars them.
Both grow without bound if done by id. Putting the catalog's time into the id solves both: a block can be committed for
60 s after its birth, commits are remembered for that long, and everything older is barred by the tick that moved the
time. A writer that is told "too old" writes the block again under a new id, which is harmless because pairs form a set.

The same time drives the pin horizon. A tick names the time that it starts from, so it applies once, and its length was
measured on one monotonic clock after that start was seen. The catalog's time can therefore only run slow.

## Holders are only added

Copying a block and then recording the new holder races with the new holder's own collection. So the manifest names the
holder first and the node pulls what it lacks, by the same path that refills a wiped disk. A dead holder is never struck
off: it might return with the last copy, and the list goes away with the block anyway.

## Slowing ingest

Throttling on the slowest replica would let one straggler stop ingest, and throttling only on disk space would let a bulk
load run minutes ahead of every replica, with all plans refused meanwhile. Ingest waits when a group's middle replica is
32 MB behind. A dead replica only pins the log. [A limit in time](backpressure.md) has since replaced that one.
