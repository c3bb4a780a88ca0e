# A name or price was lost when two files of details came from two copies

**Found by** an independent test of disks, by reading.

**How it showed.** In a test of three stores, 2,999 of 3,000 names were left after the mend. It was not staged on real nodes.

**Cause.** A merge keeps a repeated value under its first snapshot, or under its last if no pin tells them apart. Each donor was asked for the snapshots of one file, and had it under the other's.

**Fix.** A donor also gives the version of its oldest readable snapshot, as if the file's last snapshot had made it. The mended copy reads nothing older.

**Cost.** A donor must be able to read that key in those later files too.

**Test.** `DetailsTest.aRepeatedValueSurvivesTwoFilesThatComeFromDifferentCopies`, which failed without the fix.
