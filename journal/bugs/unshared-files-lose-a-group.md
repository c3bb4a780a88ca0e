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

**Still open.** Wider damage to the index, the tables or an old load, in every copy at once. Two ways were worked out and not built.
The tables could be made again from another copy's households and this one's rows, but copies number households differently once they have forgotten some, and nothing else in a copy says which number is whose.
A load could be joined from all copies' sound pages, but its runs overlap, so no count shows that the result is whole.
`UnsharedFilesTest.aZeroedSectorOfTheTablesComesFromAnotherCopy` and `aLoadThatIsOlderThanThePinsComesFromAnotherCopy` are expected to fail.

Folders that a move left behind still cannot mend each other, as `SalvageTest.aFolderThatAMoveLeftBehindHelpsToMend` shows. The mender would have to ask every shard node, and the leader to try a folder again that it has passed over. That was not tried.

**Cost.** None until a mend. Nodes have one more call, `shard.knows`.

**Tests.** The rest of `UnsharedFilesTest`. One of them forges checksums so that the guess is wrong, and sees it refused.
