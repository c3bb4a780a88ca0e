# Voters on old disks

The manual admitted two ways to lose acknowledged batches with no sign: restoring most voters, or a lone one, and two
old disks of five beside a cut-off third. Worse, the catalog then reused snapshot and segment numbers, and log nodes
collected the later blocks as orphans. `RollbackIT` has four such runs, and all four fail on the build before this.

No poll of the voters can tell, so the evidence has to be elsewhere, and on a disk before the client hears.

## Where to keep the evidence

These were weighed by argument. Only the chosen one was built.

| option | outcome |
|---|---|
| The blocks that log nodes already hold | Free, but a block is stored before its commit. One born just before the backup looks like a block in flight. |
| The newest snapshot on any shard | Shards flush after 5 s. Killing everything just after an acknowledgement leaves no trace. |
| The leader syncs each commit on five fixed witnesses | More work for one-core voters, and ingest would need those particular machines. |
| The gateway syncs a note on any three log nodes | Chosen. Ingest needs what it needed before, and the voters do nothing. |

The price of "any three" is that a reader needs all but two. So voters ask only when fewer than a majority have kept
running, when the catalog is down anyway. One failure, or a rolling restart, never gets there.

The evidence is a Raft position and not a snapshot, since a voter at the gate has not applied its log. It also covers
names, tokens and placement. The check had to be in the gate: above Raft, the old voters would first elect a leader, who
would overwrite the one log that remembers.

## What the simple version misses

- **A commit on its way to the log nodes.** The voters restart, hear of nothing and go on; then the note lands and the
  client is told. So a witness promises to take no more notes of the old era. The model finds the loss without that.
- **Positions repeat.** A restored catalog counts through the same terms again. Hence the random jump, kept in the term's
  high bits so that Raft's own fence spreads it and any later leader is in it.
- **A witness that was away.** It may hold snapshot 7 of the lost branch when the catalog has its own 7. The era goes in
  each method's name, like the history, and a node changes era only if the catalog's log includes what it saw.
- **Shards never talk to the catalog.** So every reply carries its sender's position. That costs a copy of the reply at
  each end. Requests carry none, because blocks are large and go to three nodes.
- **A lone voter elects itself as Ratis starts,** and its new term would outrank any witness. It passes the gate first.
- **An old voter does not know who joined or was drained.** Nodes store that and tell it.

## Measurements

On two cores of a shared machine with a load average of 60 to 90.

| | before | after |
|---|---|---|
| One-row batch, 3 nodes, 500 in a row after a warm-up, one run each: p50, p99 | 20.3, 55 ms | 23.6, 65 ms |

A cluster of 48 nodes was ready 136 s after it was founded and 148 s after a full restart, nearly all of it JVM start-up.

| voters | terms | old disks | states | result |
|---|---|---|---|---|
| 3 | 4 | 3 | 1,345,409 | no noted commit is lost |
| 5 | 3 | 2 | 615,891 | the same |
| 5 | 4 | 2 | 86,182,806 | the same |

The last row took 22 minutes on one core, depth first, in a 4 GB heap. Breadth first, it passed 10 GB unfinished.
The counts vary a little with the order of the search, because alike voters are not always told to be the same.

The model has one witness, since every hearing meets every note, and it draws eras that never collide. Real draws
collide about once in a million rollbacks, and that matters only if every witness was away too.

Five voters, four terms and two old disks showed two things that no smaller size does:

- **A real loss, in ten steps.** A restarted voter saw a current majority and chose a plain fence. Between its two polls the
  leader came back on an old disk too, and the one voter that still had the commit stayed silent. The second poll was *enough*,
  so it entered and won without hearing a witness. The fenced poll must now show a current majority as well.
- **A fault of the model's own,** after 21.7 million states: two leaders in one term. The model let any voter that had ever
  forgotten count towards every later pre-vote. That is harmless with one old disk, but with two a candidate stood on the
  word of a voter that had never reached its term. A forgotten pre-vote now counts only for a candidate whose term the voter
  held when it forgot. The corrected model still finds the loss above.

## What cannot be closed

Four voters of five restarting beside a dead machine must carry on. If that machine and the old disks were the only ones
to know of a batch, this is the same picture. We carry on, and halt if it returns. With every disk rolled back together
there is nothing left to ask.

We gave up one thing: with three log nodes dead and not drained, a catalog that has lost its majority now waits.

That caught an upgrade. 0.1.0 stored no roster, so a cluster that had drained three founding log nodes and switched them off
waited for them at its first start. A voter now adds the drains in its own checkpoint. Tried with three voters and a checkpoint
made by 0.1.0, the cluster started without them. A lone voter reads its checkpoint only after the gate, so it still waits, as do
voters whose checkpoints are older than the drains. `DrainedFoundersIT` repeats the trial, with this build's checkpoints and the rosters deleted.

## Fuzzing

Garbled messages, checkpoints, Raft segments and name logs broke nothing. Manifest commands did: a null field threw
inside `apply`, after the command was in the log, which would have stopped every voter at every start. No sender makes
one today. `Nulls` now refuses them all, rather than a check in each record that the next one would forget.

## A loss that is accepted by emptying a node

When the only node that had seen a lost commit was emptied, the catalog went on under its old name. A pin, a load or an erasure from the lost commits then
named other data, and an erasure that was lost could be reported as purged. `RollbackIT` shows it, both for a node that returns late and for one that halts the voters.

Beginning a new history would have fixed that with existing code, but every node must then restart, and the runbook promised that the catalog resumes by itself.
The remaining nodes all agree with the catalog, so they need no fence. Only clients do. The catalog therefore records the era that lost commits, and the name that
clients see includes it. A request that names the cluster, a load or an erasure costs one more read of the catalog.
