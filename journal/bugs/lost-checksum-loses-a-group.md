# A group was lost when every copy's tables had lost a checksum or erasures

**Found by** the [fix for unshared files](unshared-files-lose-a-group.md), which left it open.

**How it showed.** A store whose tables had a zeroed last sector was refused with `nothing else has what it held`, even beside a sound copy.

**Cause.** A draft of a frame counted only if it had the frame's checksum, and no draft had the erased households.

**Fix.** `VotedTables` writes the tables anew, with counts from the store's runs. Each copy tells which households and erasures it can still read, and whether from a sound frame. There are three tries:

| a claim needs | and then |
|---|---|
| a sound frame, or damaged frames of two copies | the old checksums, or a sign that one was lost |
| a sound frame in any copy's tables or logs | nothing more |
| one damaged frame | the old checksums |

A bucket that had to be changed must give the same pairs as in another copy, since copies can number households differently. Erasures that no copy has are the households with no pair, if just so many are left.

**Why the sign.** The same two bytes can be wrong in all copies, which then agree on a household that never was. That looks just like noise in the checksums of three unlike frames, so both are refused.

**Options that lost.** A second list of erasures would be a new format, and help no store of 0.7.0. A draft byte for byte cannot know which later households a lost bucket listed.

**Failed tries.** Random damage found a crash on a damaged bitmap of free numbers. `RoaringBitmap.bitmapOfUnordered` sorted the erasures in place, which only the tests with intact checksums showed.
The first form sized its steps by the saved tables alone. With 3M more households in the logs, real nodes with 320 MiB ran out of heap. One in three still did after that was fixed, since `TablesDraft` had the same mistake. `MendHeapTest` now has a heap that small.

**Cost.** Two more calls, `shard.roster` and `shard.guessed-pairs`. Each try has every copy read its tables and logs once for each 30,000 households. On real nodes and shared cores, a group of 150,000 was back in 11 s, and one of 3M in minutes.

**Tests.** `VotedTablesTest` and `UnsharedFilesTest.tablesThatHaveLostTheirLastSectorComeFromAnotherCopy`. Of 200 rounds of random damage to copies that number differently, 180 were mended rightly and 20 refused.
