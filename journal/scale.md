# Going up in size

The aim was 1,000 machines and 2B pairs. The first attempt got to 281 machines and 1B pairs: three requests for machines were
refused in half an hour, and about a tenth of those granted later never started. The second, with deputies, got to 1,000, and showed two
faults. The third mended them on 100 and 234 machines, and had no budget left for 1,000. Every figure here is from one
run; [the current ones](../docs/scale.md) are in the docs.

## On one machine

These runs shared 32 cores with other work, at load averages of 100 to 350, so only their CPU counts mean anything.

**Four processes, 200 groups.** I expected calls to 200 groups to dominate a one-core gateway. They were under a tenth of
its Java time. The surprise was the standing size table: every gateway paid about 55 ns for each pair loaded anywhere,
and a restarted one recounted everything while calling itself ready. It now rests in proportion to its last step, and
starts from a peer's table.

**100 processes,** 200M wide pairs. Ready in 56 s. Kills and pauses of each role and of the leader brought no refusal.
Compiling was 35% to 45% of all CPU during the load. That carried over to real machines: a one-core node spends 20 to 45 s
of its first minutes in the compiler.

**300 nodes in 32 processes,** with real sockets, TLS and folders. The first plans after the load waited 15 to 45 s, and 47
were refused, while 23 gateways caught up on sizes at once. Most of that was their sharing one machine. But all of them
began with the same six groups, so each now begins at a random one. I did not measure that change alone.

**1,000 nodes in 32 processes,** 300 groups. Ready in 107 s, of which 68 went on starting nodes one after another. It
loaded 200M pairs in 61 s; I ran no plans on it. Then I restarted all but three voters, and measured the wait:

| over 11 s without a quorum | each voter | the shard nodes |
|---|---|---|
| retries every 20 to 100 ms | 7.1 core-s | 160 core-s |
| retries that slow with age and cluster size | 4.6 core-s | 72 core-s |

The second run never became healthy, which I first blamed on the change. I had restarted on stores from before a change
of format that kept its version number, and the gateways stopped on the misread counts.

## 21 machines

Three gateways were the limit: each took about 0.7M pairs/s, with a quarter of its core going to the network. With 2M
pairs/s offered, ingest fell 54 s behind and plans ran at 12 a second. The fault run on this cluster broke no promise.

## 88 machines

**The name log stalled the load.** The first 40 s loaded 10M pairs, and the catalog changed leader at least three times. A client
asked another voter after 100 ms, whatever it was sending. So gateways sent their large name entries to all five voters,
read names from all five, and each voter sent about 10 MB/s over the whole load. Large calls now get more time, and
bulk reads spare the leader. The next load, of deep data, kept its leader throughout. It still began slowly, and ran at
3.2M pairs/s overall, limited by every gateway replaying every name.

**The load generator was sometimes the bottleneck.** In some runs one of three generators kept four cores busy and its
acknowledgements took 40 s, while the other two saw 100 ms. I suspected a spin in the JDK's TLS. A thread dump showed 90
threads in uncompiled AES, which left the compiler too little CPU to end it. The client now has one thread a core. The
runs on 88 machines came before that fix: a second calm one had p99 4.2 s, and one with 800 planners 31 s. It did not
recur on 281 machines, where each generator also had less to send.

**Plans were limited by the shards:** 69% CPU at the median node and 100% at the three that held one group. A group's
replicas share their machines with no other group, so a slow trio sets the pace for all. That is not fixed.

## 281 machines

**The catalog's leader is the bottleneck.** Start-up took about 150 s, against 23 to 45 s on 88 machines. During the load
a commit took 1.5 s and the rate fell from 10M to 3.5M pairs/s for a minute, with shards and gateways nearly idle. A client
that waited for a slow leader asked a follower every 20 ms, and had one relay the request each second, so a slow leader
stayed slow.

I made waiting clients back off, and stopped that load to try it. That was a mistake: the load had just recovered by
itself, was running at about 20M pairs/s, and had 1.4B of its 2B pairs in. There was time for only 1B the second time.

| | ready after | the load |
|---|---|---|
| before | about 150 s | 1.4B pairs in 180 s, with a minute at 3.5M pairs/s |
| with back-off | 110 s | 1B pairs in 108 s, with 40 s at under 1M pairs/s and no later dip |

So back-off helps and is not the cure. All voters were still busy for the first minute, and the compiler had a quarter of
one's core. A cold voter on one core cannot take 281 nodes at once, and I would not expect it to take 1,000. Next I would
have the leader serve many reads with one Raft entry, give out boot numbers in batches, and push names to gateways
instead of being polled.

Two more results point the same way. Pausing the leader for 7 s left its successor saturated for about 50 s, with shards
at 20% CPU, plans at a fifth of their rate and acknowledgements at 2.3 s. And during the load each voter still sent 43 MB/s,
which is several times what 61 gateways need to read 4M names. So the fix at 88 machines stopped the elections there, but
I have not shown that it stopped the repeats, and I did not find their source.

My schedule slipped here too. The kills landed in the last seconds of the calm window, and the step that should have
killed the leader never identified it.

## After the deputies

[Deputies](catalog-load.md) were meant to open the way to 1,000 machines, but for an hour and a half no machines could be had:
requests for 100, 20 and twice only 4 were refused. This section is from one machine, with 16 cores at most.

**What a plan costs at 200 groups.** One shard node held all the groups, with 60M wide pairs. A plan took about 290 core-ms there,
1.45 ms a group, and 45 on the gateway. A fifth of the shards' time went on finding the asked segments' lists in each run, which
grows with groups and not with data.

**Pings were not the cost.** A call that has waited 25 ms pings its replica, and I expected that to double a gateway's work. A caller on
one core made rounds of 200 calls to 600 ports, with TLS, and the replicas slept for 40, 10 and 10 ms at the median.

| a plan of 600 calls, three runs each | pings | core-ms | median, ms |
|---|---|---|---|
| ping after 25 ms | 224 to 236 | 55, 58, 50 | 240 to 249 |
| ping after the usual call's p95 | 120 to 125 | 54, 50, 64 | 248 to 253 |

I dropped the change. Four fifths of the time is on the I/O thread, much of it in system calls and TLS, and the hedger is about a
tenth. What would help is fewer calls from each gateway: a merge tree, or one call for several waiting plans. Neither is built.

**1,000 nodes do not fit on 16 cores.** They became healthy, but an idle shard node takes about 0.6% of a core, and the load then
stalled with 600 to 1,000 threads waiting to run. The shard nodes took 11 cores while almost no pairs arrived. Nearly half of that was on the
I/O threads, and a fifth in `ReplicaKeeper`, which lists its folder and tests every group's placement on each step. Gateways were
retrying their rounds of growth at replicas that were behind.

One thing there may matter on real machines too. A log node spent 31% of its time looking blocks up for single readers, mostly at the
leader itself, since its deputies had failed. `Tail` drops its cache after any failed read, and every reader that is behind then
causes a look-up of its own. I did not establish whether that kept the stall going or only followed from it.

A second try, with 8 gateways and the shard nodes at a lower priority, was not healthy after 3.5 minutes, and I stopped it. Earlier I had put 300
shard nodes in one JVM on two cores, where plans went unanswered for two minutes. Over a quarter of that JVM's time was in the VM
thread, mostly in the handshake with all threads that closing a mapped file takes.

**300 nodes did fit.** They were healthy in 75 s, loaded 50M pairs in 96 s, and gave 331 checked answers of at least 99.2%. They rode out the faults that I had missed on 281 machines, the leader's kill included. The longest wait, 10.2 s,
came when a log node, a gateway and ten shard nodes were paused together. The longest around the leader's pause and kill were 4.7 and
3.0 s, against 5.7 s with no fault.

## 100 machines

Healthy in 16 s. On 88 machines the older build had given 63 plans/s and a p99 of 2.7 s on wide data, and 20 plans/s and 19 s on deep data. This one gave 106 and 1.5 s, and
37 and 4.1 s on more data. Shards limited the plans, at 67% CPU at the median and 90% at the busiest. The six log nodes limited the load, at 71% with another 24%
withheld, so the large run got 47. The deep run overlapped the start of the other 900 machines.

There was time for one more step, so I skipped 300 machines. That is where the stall below might have been found while it could still be fixed.

## 1,000 machines

**The catalog is no longer the limit.** The leader stayed under 75% CPU, and its loss cost a few seconds where it had cost 50. The load ran at 32M pairs/s
after its first minute.

**Then no plan was answered for three minutes.** All 80 planners gave up after 128 s. Gateways were waiting in `StandingSizes.leap` for the growth
of the load's last part. I had suspected its window of six groups, and wrote a change that sized the window by bytes. The CPU records, read afterwards, show that it would
not have helped:

| seconds after the load | shard nodes over 85% CPU | median shard node |
|---|---|---|
| 10 to 90 | 10 to 43, changing | 24% to 31% |
| 90 to 170 | the same three | 8% to 15% |
| 170 on | none | 14% and falling |

Those three were also saturated early on. They spent up to 480 core-s, or 2.4 s for each of 200 gateways. My guess is that their group had merged its runs, so that growth had to be read by
rows and not from the lengths of lists; I have no profile of them. A profile of another shard node was mostly `GrowthCounter`. I dropped the change. The
work is gateways × groups, and it need not be: a gateway that is far behind should borrow a newer table from a peer, as a starting one does, with only a few
counting for all. Readiness should also fail while the table is far behind.

I had seen plans go unanswered for two minutes on one machine, and put it down to starvation. I do not know whether that was the same fault.

**Planning got slower than on 100 machines:** 88 plans/s against 106. Each plan makes about 600 calls where it made 54, and gateways were
saturated while shard nodes were at 38%. Under 800 planners, 200 gateways gave 145 plans/s, which is 1.2 core-s of gateway for each plan, and only about a quarter of
that in Java. On loopback the calls had cost 55 ms. Part of the gap is the tunnel, but the remedy is the same: fewer calls from each gateway.

**My schedule slipped again.** A partition took 15 to 30 s to reach 1,000 machines, so the last kills fell into the warm-up of the 800 planners, and that run had
ten shard nodes missing. The step that killed the leader also caught its successor.

**A second run never started.** I emptied and restarted the nodes under the same configuration while some old ones were still running. The catalog
refused to found a new history because a node remembered the old one, as it should. There was no time for another try, or for deep data.

## Mending what 1,000 showed

The two cures have their own files: [loans](standing-sizes.md#many-gateways-after-a-bulk-load) for the stall, and [hubs](fan-out.md#hubs) for the calls. These are the steps
that shaped them. The records of these runs were lost, so the figures are from my notes, and no answer of theirs is reported as checked.

| machines | build | what happened | bottleneck, and what followed |
|---|---|---|---|
| 30, with 5 gateways | 0.2.0 | 35 plans/s, p99 4.8 s | Gateways. |
| 100, 60 groups | hubs on replicas | 52 plans/s against 74 flat. 2B deep pairs loaded at 9.5M/s, and the first plans then took up to 31 s. | [A storm of hedges](hedging.md#hubs-multiply-hedges) on cold hubs. Hedges were damped, and hubs moved to spares. |
| 234, 49 groups, 25 gateways | hubs on spares | 180 to 190 plans/s, p99 1.0 to 1.1 s. With 800 planners, 242 plans/s and 5.7 s. | Gateways, at 103 core-ms a plan where the 1,000 had spent 1,200. |
| 234, 36 groups, 50 gateways | `4c044b0` | 200 to 211 plans/s, p99 0.7 s | The chain of waits in a plan. |
| 234, 36 groups, 1B deep | `bc135c2` | 107 plans/s, p99 1.3 s; under faults a time-weighted 2.7 s. The load took 165 s or more, and the first plans 15 to 21 s. | New names, for the load's first two minutes. The catalog's leader was 66% to 97% busy. |
| the same | `6aa1fe0` | First plans 20 to 25 s: about 11 s to count, and 3.5 s for each level of loans. | [Loans are now passed on undecoded](standing-sizes.md#the-first-plans-on-deep-data). |

After ten of the 108 replica holders were lost there, the first new copy came after 85 s.

**The second run on 1,000 was never made.** It takes about 650 core-hours, and after the first run and these steps about 75 were left of the machine time that this work was allowed. The step
of 300 was never run on this build either.

## 100 machines again

So the last 36 core-hours went on the largest run that they could buy: the full 2B pairs of both shapes on 100 machines. The result was so much better than any before, 390 plans/s against
106, that I did not believe it was the code. Release 0.2.0 then ran on the same machines, with the same data and questions.

| 2B wide pairs, 18 groups | plans/s | median | p99 | longest first plan | load |
|---|---|---|---|---|---|
| 0.2.0 | 241 | 307 ms | 808 ms | 5.0 s | 31M/s |
| `9fb7de0` | 390 | 190 ms | 472 ms | 2.3 s | 31M/s |

**So more than half of the gain was the machines, or the new layout:** the hosts withheld 1% of the CPU at the median, where they had withheld up to a third. The code's share is 1.6 times, with no hubs in
use. It comes from [cheaper shards](plan-cost.md), fewer probes and pings, and damped hedges, which I did not separate. Every comparison above between runs on different days is worth less
than I thought, including "planning got slower on 1,000 than on 100".

Where a wide plan's time went, from the gateways' metrics, over all phases:

| stage | mean, ms |
|---|---|
| reading the snapshot | 32 |
| waiting for the sizes | 62 |
| 2.2 rounds at the shards | 101 |
| solving | 33 |

A median of 100 ms would need the first two gone. Starting the first round on the sizes of a moment ago would hide one, but the shortlist would then depend on timing, and so would
the answer. I did not build it.

**200 groups on 40 shard nodes** was the nearest that 100 machines could come to the stall: 42 gateways instead of 200, but each shard node with fifteen replicas to count for. The first plans took 8 s and none was
refused. It also priced a group. The shard nodes spent about 570 core-ms on a plan, against about 100 with 18 groups, ingest included.

## Wrong guesses

- Fan-out from the log, and log disks. Log nodes stayed under 60% CPU, and the log peaked at 0.85 GB with ten machines down.
- That more groups would be cheap at the gateway. That held at 60 groups, and not at 200 on a real network.
- That a wider window would end the stall after a load.
- That runs on different days could be compared.
- That a gateway's pings were a large part of its fan-out.
- That a failing catalog test was my change. `SafeFiles` now deleted the empty folder that the test used as its fault.
