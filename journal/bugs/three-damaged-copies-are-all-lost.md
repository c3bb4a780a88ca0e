# Three copies that were damaged in different places were all lost

**Found by** a reading of the project's own limits. `DamagedCopiesIT` then showed it: one flipped bit in each of three replicas, each in another snapshot's frame, left the group refused for good.

**Cause.** The only repair was to copy a whole, verified replica.

**Fix.** A node that finds no whole copy mends its own (`Salvage`, `Mender`). [The manual](../../docs/replication.md#when-every-copy-is-damaged) lists what comes from where.

- Nearly all of a large store is runs, and it has every pair twice. So a damaged partition of lists is sorted anew from the rows, or the other way round, with no other node.
- A small store is mostly change log. Replicas number households in their order of arrival, so a snapshot's frame has the same content in each, whatever file it is in. The damaged frame's own
  CRC32C says whether a peer's frame is the one that it had, and the peer's must pass its own check. Nothing is assumed about the two being alike.
- The mended folder is opened and scrubbed like any other. A store with no damaged file is never called mended, so one that was given up for another reason stays so.

**Failed try.** Damaged tables were at first made again from the change logs, if none had been deleted. An independent test of this fix got wrong counts from that, and erased households came back.
Saved tables can list households of later snapshots, and when those snapshots are applied again after a crash, no log says that they were numbered. A replay without the tables then shifted every later
number. No check of the replay would catch every such gap, so that way was taken out (`MendingTest.tablesAreMendedFromTheSameTablesAndNeverFromTheLogs`).

The same test wrote one frame over the next, and lost a load's batch. A peer's frame was accepted if it equalled the damaged content, in case only the checksum was damaged, and misplaced bytes are some frame's content too.
Now the recorded checksum must still agree in three of its four bytes (`MendingTest.aFrameThatLiesInAnothersPlaceIsNotTakenForIt`).

**Options that lost.**

- Taking each range of households from whichever copy can read it. That needs all three open at one snapshot, and a store with a damaged log or tables cannot be opened at all: its numbers have lost their fingerprints.
- Parity in every file. It would cost every write, and help no file that exists.
- Finding a flipped bit from the checksum. It would turn some larger damage into wrong data.

**Later.** [Zeroed stretches of logs, and damage to both orders](zeroed-log-or-both-orders-lose-a-group.md), are mended too. That page lists what is still open.

**Cost.** While a node mends, it makes no other copy. Each damaged partition takes one scan of the other tree.

**Tests.** `MendingTest` and `DamagedCopiesIT`.
