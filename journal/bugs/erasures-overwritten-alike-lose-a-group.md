# Tables whose erasures were overwritten alike in every copy were not mended

**Found by** an independent test of [mending tables](lost-checksum-loses-a-group.md).

**How it showed.** In every copy, the last 400 bytes of the tables were replaced by the 400 before them. Counts got `no whole replica`. Zeros or noise in the same place were mended.

**Cause.** No copy had the lost erasures, but they can be deduced when just as many households have no pair. That was tried only for places with no vote. Here all three copies voted for real households, which were then listed twice.

**Fix.** A vote does not count for a household that has a pair or is listed twice. The count of the households with no pair then decides, as before.

**What no fix can tell.** If other households have no pair either, nothing says which were erased. The manual lists that limit.

**A wrong guess.** One run with noise also got 503 for 50 s. Its files mended in 6 s by themselves, and the machine had five times as much work as cores.

**Tests.** `VotedTablesTest.soAreThoseThatEveryCopyHasOverwrittenWithOtherBytesOfItsTables` and `overwrittenErasuresAreNotGuessedEither`. `MendHeapTest` now covers the mend's bound on the heap.
