# Rules that waited for room went on five minutes apart

**Found by** a reading of the [fix for sweeps that fill disks](sweeps-fill-shard-disks.md), which caused it. No release had it.

**How it showed.** In a test of a gateway, two rules waited for room. Once there was plenty, only one was swept.

**Cause.** The sweeper had one time for its next try, and a step of any rule put it off.

**Fix.** Each rule has its own.

**Test.** `ExpiryTest.allRulesThatWaitGoOnOnceThereIsRoom`.
