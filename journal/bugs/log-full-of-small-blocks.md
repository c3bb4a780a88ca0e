# Small batches fill the log long before its disks

This is eased, and still open for outages of many hours.

**Found by** an independent comparison of the manual with its earlier promises. It was worked out from the code, and not shown on a cluster.

**How it shows.** While any replica is down or being copied, the log is not truncated. The guarantees say that it then takes batches until its disks fill. But batches got 429 at 500,000 blocks,
and four or more gateways with small batches made 333 a second. That was 25 minutes, and a repair at production's size is estimated at 34. Nothing is lost, and batches go on once the replica has caught up.

**Cause.** Every voter holds a record of each block in its heap, so `BlockLog` bounds their number.

**Fix.** The leader's bulletin gives the log's length. Past half the limit, gateways rest longer between small blocks, up to 1 s, so more batches share each (`BlockPace`). By that rule the log lasts 12 hours
with 4 gateways, and 100 minutes with 40. That holds only for batches: requests that cannot share a block, such as deletions, get one each, and those that wait together are committed with no rest between them. It has not been run on a cluster at that size. The snapshot numbers would have given the length with no new field, but not across a skip.

**Cost.** Past 250,000 blocks an acknowledgement takes up to 1 s longer, so a sender with one small batch under way gets one a second.

**Still open.** A longer rest would break the 3 s that a dead node may add to a wait. So only a log that voters keep on disk would last until the disks fill.

**Options that lost,** none built. A higher bound only moves the day, and costs every voter heap, and the leader time in each round. Truncating past the replica that is down would leave acknowledged batches on two disks.
Sending all small batches through one gateway would make 40 last as long as one, which is two days, and no longer.
A log on disk also needs audits in pages, rounds that do not read the whole log, and log nodes that join small files, which is a new design for a fault that loses nothing.

**A higher bound was then measured,** with a `BlockLog` alone in a voter's heap of 1 GiB, and three log nodes that hold every block. One run each, on a busy machine:

| blocks | heap, MiB | a checkpoint | one node's audit |
|---|---|---|---|
| 500,000, as now | 188 | 33 MiB, 0.3 core-s | 27 MiB, 2.2 core-s |
| 500,000 that share their list of holders | 89 | the same | about the same |
| 2,000,000, likewise | 327 | out of memory | |
| 4,000,000, likewise | 633 | out of memory | |

So smaller records alone would turn a refusal into dead voters. Even today, comparing one audit takes 1.5 core-seconds. The bound stays.

**Tests.** `LongLogTest` and `BlockLogTest`, in which `smallBatchesAreTakenUntilTheDisksFillWhileAReplicaIsDown` is expected to fail.
