# Overtaken batches keep their blocks

## The problem

On [100 machines](a-test-for-every-size.md), four senders sent 40 batches a second, each of which added and removed pairs. So they [overtook each other](../docs/api.md#fences), and the gateways wrote 91 blocks a second.
The log nodes took in 260 MB a second for 31 MB of committed blocks. They were 65% busy, and up to 97%. Every plan waits on them twice: deputies are log nodes, and replicas fetch their slices there.
Reading the snapshot and waiting for the sizes were a third to a half of a plan's wait.

## The options

| option | result |
|---|---|
| Ask the catalog before writing. | [Tried before.](fixed-costs-of-ingest.md#several-senders-that-add-and-remove) It only narrows the race, and adds a read. |
| Give the benchmark's senders one number. | Not built. It would hide the cost from the benchmark, and from no user. |
| Fences by segment or household. | Not built. A batch has 50,000 scattered rows, so any summary that the catalog could hold would always collide. |
| Log nodes copy a rejected block under a new ID. | Not built. It saves the network but not the syncs, and needs a new call. |
| **A rejection bars an attempt, and not its block.** | Built. |

My first design only let a rejected block be committed again. That would have lost data, since log nodes delete a rejected block at their next audit.

## The design

From format level 9, the commit of one fenced request names a random *attempt*. The catalog keeps a rejection under that, so a late copy of the commit stays rejected, but the block has no fate and is no garbage.
The gateway remembers the block for as long as it keeps the batch, and offers it with the next fence. It offers the first view and epoch too, so a holder's restart or drain is noticed as for any late commit.
It forgets the block whenever an attempt's outcome is unknown, and writes a new one after 30 s.

A block that shares several requests is written again as before. So is a batch whose pairs expire, since each attempt dates it anew.

**The cost:** a rejected block that is never offered again now stays on its log nodes for 60 s and one audit, like any uncommitted block, where it went at the next audit. That is at most a minute of the feed.

## What it gains

On 100 machines the gateways made 85 commits a second with 43 syncs, against 91 with 91. A log node took in 13 MB a second and not 26, and the busiest was at 66% and not 90%.
The median acknowledgement fell from 1.2 s to 0.7, and a plan's wait for the sizes from 277 ms to 141. Those two are from single runs of builds that differ in much else.

Two local senders on three nodes made 392 commits with 216 syncs, where each commit had needed one. The turns themselves remain, so acknowledgements still take several times as long as from one sender.
