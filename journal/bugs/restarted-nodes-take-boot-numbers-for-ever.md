# Restarted nodes took boot numbers for ever

**Found by** an independent test of large clusters.

**How it showed.** On 48 nodes, with a commit that took over 300 ms, five restarted nodes took over 600 boot numbers in 90 s. The log was not truncated and no group moved.

**Cause.** A command goes to a second deputy after 300 ms, and each copy of `Boot` gave a new number. The node heard only the first, so its reports were void, and it asked again. Each number also raised the epoch, which made every repair stale.

**Fix.** `Boot` carries a number drawn at the process's start and a count. The manifest keeps each node's last granted pair, and answers a copy of that or of an earlier request with the current number. A bare nonce was considered, but a copy that arrives after the next request would start the cycle again. Commands in older logs have no pair, and replay as they did.

**The same mistake elsewhere.** The other commands name the epoch, view, time or block that they were decided on, or change nothing when repeated.

**Cost.** One small record for each node in the manifest's checkpoint.

**Test.** `BootTest.copiesOfARequestVoidNothingAndMakeNoRepairStale`.
