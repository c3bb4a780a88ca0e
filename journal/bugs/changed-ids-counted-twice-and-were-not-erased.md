# IDs that a tool had changed counted twice, and were not erased

**Found by** an independent test that tried other projects' public reports on Reach.

**How it showed.** `erase` exited with 0 and left 54 of 1,000 digests that had lost their leading zeros, 499 whose `+` had become a space, and 884 numbers that a spreadsheet had rounded. Those digests, UUIDs without dashes, Base64 of hexadecimal digits and Base64 in two lines all counted twice. A masked export replaced 9,000 households with 26. Our own records also admitted that a list of addresses for a cluster of digests exited with 0 if the shards never counted it.

**Cause.** Each ID was judged alone, by the marks of known tools. An erasure succeeded once anybody was found. The guard against shrinking spared every replacement of under 10,000 pairs.

**Fix.** [Several rules](../changed-ids.md) judge an ID by its encoding, by the others in its file, and by the cluster. An uncounted list of a foreign form exits with 1, and `erase --repeats` gets its count later.

**Cost.** `load --check` of 3M SHA-256 digests took 6.7 s of processor time in place of 5.5 s, over three runs each on a busy machine. In a cluster with both UUIDs and IDs of 32 hexadecimal digits, each batch of either asks the shards about 4,000 households. An erasure stores one or two more fingerprints for a UUID or an MD5 digest. `erase` may repeat up to three samples of its list, which the history shows.

**Tests.** `ChangedIdsTest`, `UuidSpellingTest`, `ReplacerTest.rowsThatGiveManyHouseholdsOneIdDoNotReplaceEvenASmallSegment`, `CommandsTest.anErasureFailsIfTheClusterKnewNoneOfTheIdsWithATrait` and `anUncountedErasureInAForeignFormFailsUntilItsRepeatIsCounted`.
