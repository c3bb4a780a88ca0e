# A group was lost when every copy had damage in its index, its tables or an open load

**Found by** a reading of the journal and the manual, which admitted it.

**How it showed.** With one flipped bit in each copy's index, tables or run of an open load, no copy was mended, and every count got 503.

**Cause.** Mending took the same bytes from another copy, and no two copies arrange these files alike.

**Fix.**

| file | comes from | confirmed by |
|---|---|---|
| an open load's run, however damaged | the copy's own change logs, if they reach back to the opening | their checksums |
| one bit of the index | its CRC32C, which shows the place of a single flip (`BitFlips`) | every file that it names, by a random name, being there |
| one bit in a frame of the tables | the same | another copy that lists the household, or a whole scrub of the counts |
| one bit in a page of an older load | trying each | the page's other checksums |

A checksum alone is too weak for the tables: a frame has 256 KiB, so one case in 2,000 of worse damage looks like one bit. For a load's page it is under one in 100,000, and only if the damage stays within one block. That risk is taken, since the group is lost otherwise.

**A second fix** covers wider damage.

| what is lost | comes from | confirmed by |
|---|---|---|
| a sector of the tables | a draft of its frame, with counts from the copy's runs and households from other copies, even from their damaged frames (`TablesDraft`) | the frame's checksum, in at most 15 guesses a donor, and a whole scrub |
| pages or runs of an older load | other copies, a segment and bucket at a time (`OldLoads`) | their checksums. A copy gives only ranges in which it can read every run. |
| a frame with changes on both sides of a load's batch | another copy's parts, less the frame's own sound changes (`SplitChanges`) | its checksum and the log's digest |

Folders that a move left behind are donors too, and a mended folder no longer counts as unusable, so the leader tries it again.

Two guesses of the first fix were wrong. A load needs no count to be known as whole, since each copy knows which ranges it cannot read. And copies need not number households alike: a position and its placement lie apart, and either finds the other.

**Still open.** A copy with no index lends no pair, and `MendingTest.anOldPairComesFromACopyWithNoIndex` is expected to fail. Only the index has the mask that a run's blocks are decoded by, and says which runs are lists, rows, days or kept changes.
Each could be guessed, but the taker checks only a count, which wrong pairs would pass. It would take a second copy of the index, or runs that describe themselves, and both are new formats.
Damage that takes a frame's checksum or the erased households has [a later fix](lost-checksum-loses-a-group.md).

**Cost.** None until a mend. Nodes have four more calls: `shard.knows`, `shard.households`, `shard.staged` and `shard.has-folder`.

**Tests.** The rest of `UnsharedFilesTest`. One of them forges checksums so that the guess is wrong, and sees it refused.
