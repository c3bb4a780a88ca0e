# 2,000 rollouts ended a pin early

**Found by** a reading of the project's records. It was the cost of [always taking a roll-back](spec-limit-refuses-roll-back.md).

**Cause.** Every query reads the kept specs, so the 2,001st pushed the oldest out, with its pins.

**Fix.** From format level 8 none is pushed out. Past 2,000 the catalog takes one roll-back for each 256th of the pin period, and the gateway waits for that. So about 2,260 are kept at most.

**Option that lost.** Keeping any number, and reading the old ones only for pins. A script in a loop would then fill the voters' memory.

**Cost.** With 2,000 specs kept, a roll-back just after another waits up to 14 s with the default period. With a much longer period it times out, and must be repeated.

**Test.** `TimelineTest.aSnapshotCanBePinnedForItsWholePeriodHoweverManyRolloutsFollow`, in which time now passes between the last ten rollouts.
