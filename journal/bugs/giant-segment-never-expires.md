# A segment whose due pairs did not fit the disks never expired

**How it showed.** On nearly full disks, a sweep passed a large segment every five minutes, and its expired pairs went on counting until the disks were enlarged.

**Causes.** There were two.

1. The smallest step of a sweep was one segment, and its removals are kept for pins.
2. Room did not come back when those pins expired. A store dropped old logs only once they were half the size of its tables, and merged removals away only once they were a ninth of its records. With parts alone, a test's sweep stopped for good after 8 of 50.

**Fix.** From level 9, a change can expire one arc of the households' positions. A sweep still passes what does not fit, so that small segments go first. It then goes back, and takes each such segment in parts of a 16th of the room, which the shards count beforehand. The catalog keeps the position, so one of two sweepers wins each step, and the next goes on from there.
A store whose disk takes no more adds drops logs and merges removals away at once. A node's stores then save their tables in turn: on real disks two did so together, and both ran out of room.
A sweeper also waits until it has heard of the room. After a restart it took the room for endless.

| other ways to cut | why not |
|---|---|
| By day | One day can hold all the pairs. |
| The first so many pairs | Replicas number households differently, and a replay after a crash would take as many again. |
| By the store's 1,024 buckets | Every replica agrees on them, but a bucket may not fit either. Positions cost one more comparison. |

**What is left.** A disk that has no room to merge even one partition gives back only its logs.

**Tests.** `SweepInPartsTest`, `FullDiskTest.aSweepInPartsGetsItsRoomBackAndEnds`, `DaysTest` with arcs and crashes, and `ExpiryTest.aSegmentExpiresThoughItsDuePairsDoNotFitTheDisksAtOnce`.
