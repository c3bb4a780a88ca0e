# A replica behind a slow link never caught up

**Found by** an independent test of the core.

**How it showed.** On 10 Mbit/s, a node that had missed 16 MB received 123 MB in 100 s and applied none of it. It answered heartbeats, so the log was kept for it for good.

**Cause.** Every reply was about 8 MB, a poll was dropped after 6 s however much had come, and hedges sent the same bytes over the link three times.

**Fix.** A poll states a limit, which falls to a quarter when a poll times out and doubles with each quick reply. A slice that is over the limit comes in parts, from any log node, since all have the same bytes. While the limit is low, hedges wait 1.5 s.

**Option that lost.** A timeout that grows. A lost request looks the same as a slow reply, so after a cut a replica would have waited out its longest timeout.

**Failed try.** The simulation's first thin link went on sending replies that had been given up, which no real link does, and the fix could not get through that backlog.

**The same mistake elsewhere.** A copy of a replica moved 2 MiB in each 5 s call, so it never ended below about 4 Mbit/s. Its chunks now start at 16 KiB, double while they come
within a quarter of that time, and halve otherwise. A chunk that fails is asked for once more at the least size, so a copy outlasts a link that thins suddenly, and a paused source costs 10 s and not 5.
`BadHardwareTest.aReplicaIsCopiedOverAThinLink` fails without that.

**Also checked, and not changed.** A log node's repair moves whole blocks. One that cannot have them lacks those copies, which `status` shows, and they get another holder.

**Cost.** After all of a replica's log nodes have been away for a while, its first few replies are small.

**Tests.** `BadHardwareTest.aReplicaBehindAThinLinkCatchesUpOnSlicesThatOutlastAPoll`, and `SliceReplyTest`.
