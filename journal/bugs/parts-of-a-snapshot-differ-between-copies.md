# After a large commit, one flipped bit in each copy's log loses the group

**Open.** Found by an independent test of [mending](zeroed-log-or-both-orders-lose-a-group.md).

**How it shows.** Three nodes with 300 MiB heaps commit a load of 900,000 pairs. Each copy then gets one flipped bit in a change log of that commit, each in another place. None can be mended, and counts get 503.
The same pairs in batches of 30,000 are mended. It is a refusal and never a wrong answer, and the files are kept.

**Cause.** A snapshot with more changes than a memtable is logged in parts, one frame each. A store's memtables follow its heap, and are scaled at random so that replicas do not flush together.
So no other copy has the damaged frame. The log is needed until the tables are next saved, at least 64 MiB of log later.

**Not fixed.** Neither of these was built, for lack of time:

- Write a part again from its own generation's runs, and check it by the digest. The runs hold only the sum of its changes, and not the households that it numbered, so that covers only some parts.
- Save the tables after every snapshot in parts. The log would then be needed only for pins. But each large batch would rewrite all of a group's households.

**Test.** `MendingTest.aSnapshotInPartsComesFromACopyThatCutItOtherwise` is expected to fail. Its twin, with equal memtables, passes.
