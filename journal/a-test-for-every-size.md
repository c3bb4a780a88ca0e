# One test for every size

## The questions

These were written before any machine was started. One machine cannot answer them, because its nodes borrow each other's idle cores, pause together, and share a page cache and a loopback network.

1. **Does the kit run on fresh machines?** Local nodes serve plain HTTP, and never lose unsynced writes. Nine machines and a little data are enough.
2. **Where does a plan's time go on one-core machines, and which machines does it wait for?** The test is 100 machines, with the data and rates of the test on 1,000.
3. **Does a single fault of any role cause a refusal or a long wait there, and what does a power cut of every node cost?** The same run.
4. **Do the harness's promises hold there?** It has met this planner only on one machine.

This one was added after the first run on 100 machines, and before its own.

5. **Does anything fail only with 200 groups?** The 100 have 18, so no round goes through a hub. Three cores cannot start 600 replicas under load, and there a gateway has no core of its own to measure.
   The test is 63 machines with 200 groups, a tenth of the data, and a sixth of the gateways, planners and changes. Each gateway then has the fan-out and the planners that it has among 1,000.

These were written before the run on 1,000 machines and its rehearsals. The 100 have no hubs, and each of their replicas has eleven times the data. The 63 had no spares, and a tenth of the data.

6. **Do 995 members found a cluster and plan, with twelve deputies, and spares as hubs and relays?** The rehearsal puts all their nodes on a few machines, with a little data. Another, on 18 machines, tries each step with the final build.
7. **What do 80 and 800 planners wait on 1,000 machines, and for what?** I expect a p99 of 2 s with 80, set by the gateways' solving and by the slowest of 200 groups.
8. **How many gateways should such a cluster have?** With 24 they should be the limit, while 301 spares are nearly idle. The run has 62, and one phase uses only 24 of them.
9. **Does any single fault there cause a refusal or a wait of 30 s, and what does a power cut of every node cost?**
10. **Do the promises hold there?** The harness records the faults, and 300 answers of each mix are compared with exact greedy.

1,000 machines were then not to be had, and 500 ran instead. These were written before asking for them again. Questions 6, 7, 9 and 10 still stand for 995 members and 200 groups, which only that many machines have.

11. **Does ingest now recover after a power cut of every node?** It collapsed on 16 one-core machines, and the fix has run only on one machine. The test is those 16 again, which also try each step of the changed kit before the large run.

## The kit

The last two attempts on many machines were lost to steps that were typed by hand. [`scripts/scale`](../docs/scale.md#method) is now the same for 15 local nodes and for 1,000 machines.

| problem | choice | what lost |
|---|---|---|
| Planners must start as the last part of the load ends. | The drivers meet by making tokens in the cluster. | A command for each phase leaves gaps of up to half a minute. |
| Faults take effect late, by up to 85 s. | The last phase runs until a stop file appears, and each fault notes its own time. | Fixed windows had missed faults before. |
| The harness and the benchmark each assumed a cluster of their own. | The benchmark excludes the harness's prefix. They share no household, so both checks hold. | One after the other would double the faults, and the harness would not meet the peak. |
| A thousand machines may return 64 KB each. | Counters' growth every 5 s, in three digits, by column and compressed. | |

**Nothing was scaled down for 100 machines.** Voters, gateways, drivers and the checks then do the work that they do among 1,000. Each replica has eleven times the data and changes, so its figures are an upper bound.
The run with 200 groups covers what that leaves out. The machines are one-core virtual AMD EPYCs, whose network is a tunnel that uses that core. The same work took 0.7 to 1.2 ms on them, and their hosts held some back for 40% of the time.

## The first run on 100 machines

This is `8abd3ab1`, before most of this release's work on speed, with 2B wide pairs and 2M changes a second. Waits are in seconds.

| phase | median | p99 | longest | plans a second | refusals | acknowledgements: median, p99 |
|---|---|---|---|---|---|---|
| the first 67 s after the load | 1.0 | 3.2 | 15 | 67 | 0 | 1.3, 8.3 |
| the next 36 s | 1.0 | 3.2 | 6.7 | 71 | 0 | 1.2, 2.2 |
| every target new | 3.2 | 6.5 | 8.6 | 25 | 0 | 1.7, 6.1 |
| 800 planners | 14 | 20 | **44** | 62 | 0 | 1.2, 2.6 |
| 80 again, in the seventh minute | 1.5 | 3.8 | 6.5 | 50 | 0 | 2.3, 4.4 |
| eight single faults | 1.4 to 2.2 | 3.6 to 5.7 | **90** | 33 to 51 | **2** | 1.5 to 2.8, 2.6 to 9.7 |
| a power cut of every node | 3.9 | 79 | **128**; two unanswered | 9 | 83 | 42, 63 |

The wait of 90 s was one `short-rows` plan of 19 rounds and 295M pairs, which ran out of time and began again. Those of 44 and 40 s were of that class too.

### Where the time went

| step | half of the machines | 90% | the last | the limit |
|---|---|---|---|---|
| The load is applied, s | 249 | 249 | 249 | 87 |
| A round is answered, mean ms | 31 | 81 | 209 | 7 |
| The same, with new targets | 76 | 272 | 700 | 16 |
| A replica is ready after the power cut, s | 69 | 121 | 139 | |

| ms, in the second minute | whole | snapshot | sizes | rounds | solving | the limit |
|---|---|---|---|---|---|---|
| the mean plan | 1,086 | 68 | 277 | 592 | 149 | 550 |
| the slowest hundredth | 3,642 | 91 | 325 | 2,317 | 908 | |

The limits keep today's work, and drop only waiting, compiling and uneven load.

- **The load** kept 35 cores busy for 248 s, which is 87 s of 100.
- **A round** needs a round trip of 2 ms and one call's 4.8 core-ms, or 14 with new targets.
- **A plan:** the hosts left 93 cores, and ingest took about 20. Plans took 36, or 0.5 core-s each. So 146 a second would fit, and 80 planners would wait 0.55 s.

| percent of the time | computing | compiling, collecting | sending | on disk | held back | waiting | for |
|---|---|---|---|---|---|---|---|
| load: 24 gateways | 16 | 8 | 18 | 0 | 6 | 52 | the log |
| load: 10 log nodes | 13 | 2 | 45 | 0 | 12 | 27 | the busiest of them, at 90% |
| load: 54 replicas | 24 | 9 | 9 | 0 | 5 | 53 | blocks |
| plans: gateways | 29 | 6 | 25 | 0 | 7 | 32 | rounds, and sizes |
| plans: replicas | 47 | 7 | 13 | 0 | 7 | 25 | the slowest group |
| plans: log nodes | 14 | 1 | 41 | 1 | 7 | 35 | blocks |
| plans: 7 spares | 5 | 1 | 13 | 0 | 12 | 69 | steps to relay |
| plans: 5 voters | 15 | 0 | 18 | 1 | 4 | 61 | commits |

*Sending* is the network's threads and all that runs outside the node, which is mostly the tunnel.

**Why the last were last.** In each phase one or two groups caused most of the wait from 90% to the last, and they changed from phase to phase. All three of their replicas were 86% to 100% busy, so a call queued for 50 to 640 ms, against 4 to 20 in most groups, and a hedge found no free replica.
Their calls cost at most a fifth more than others'. Some had a host that held a replica back by a third, and some were merging on all three replicas at once. Group 6 was slow in two phases for neither reason, and I did not find out why.

Of 300 answers from before the faults, the worst had 98.5% of exact greedy's reach, and the worst error was 0.44%.

The waits for the snapshot and the sizes doubled when a deputy's log node was 97% busy. [Overtaken batches](overtaken-blocks.md) were over half of its traffic.

## With 200 groups

63 machines held 200M pairs, with 12 replicas on each shard node and no spares. Four gateways served 14 planners and 333,000 changes a second.

| phase | median, s | p99 | longest | plans a second for a gateway | refusals |
|---|---|---|---|---|---|
| the first 47 s after the load | 0.7 | 3.6 | 5.8 | 3.8 | 0 |
| the fourth minute | 0.55 | 1.9 | 2.9 | 5.7 | 0 |
| every target new | 0.55 | 2.0 | 2.4 | 5.3 | 0 |
| 134 planners | 4.0 | 8.5 | 21 | 8 | 0 |
| four single faults | 0.7 | 1.9 to 2.5 | 3.3 | 4 to 5 | 0 |
| a power cut of every node | 1.7 | 88 | 92 | | 97 |

A round's hubs had answered by half after 52 ms, by 90% after 78 and all after 113. Within a hub that was 13, 23 and 44 ms, for half a core-ms a call. No group stood out.
The harness judged all of its 1,372 answers, and found every promise kept. **After the power cut [the senders' copies starved the gateways](bugs/copies-of-a-backlog-starve-gateways.md).**

Of 300 of the benchmark's answers, the worst had 98.6% of greedy's reach. **The check called one a broken promise,** with a `quality_floor` of 1 and a quality of 0.9994. That was a false alarm.
238 batches were in doubt at its snapshot, and the check tries only none of them and all. One snapshot belonged to no acknowledged batch, and with any of five unacknowledged batches that were sent just before it, the answer and greedy both reach exactly the 14,007 that it claimed. The check was left as it is.

**So on 1,000 machines the gateways should be the limit.** Here they were 79% busy with three or four planners each, and the slowest hundredth of plans solved for 1.1 s. Expect about 130 plans a second with a p99 near 2 s, and 190 with 800 planners.
That is optimistic, since a plan on 2B pairs needs more than on 200M, and those gateways follow six times the changes. A p99 of 1 s needs cheaper solving, or gateways with more cores.

## The second run on 100 machines

This is `e214be53`, with the same seed, on other machines. It has this release's work on reads, the solver, calls and ticks, and the two fixes above. They were not timed apart, and two single runs on such machines differ by more than small gains.

| phase | median, s | p99 | longest | plans a second | refusals | acknowledgements: median, p99 |
|---|---|---|---|---|---|---|
| the first 64 s after the load | 0.95 | 3.9 | 8.5 | 66 | 0 | 0.8, 2.5 |
| the next 38 s | 0.84 | 2.9 | 6.0 | 84 | 0 | 0.7, 1.5 |
| every target new | 2.4 | 6.2 | 8.7 | 32 | 0 | 0.8, 2.1 |
| 800 planners | 13 | 25 | 30 | 60 | 0 | 1.0, 11 |
| 80 again, in the fifth minute | 1.0 | 3.6 | 6.5 | 69 | 0 | 0.8, 2.8 |
| eight single faults | 1.0 to 1.5 | 3.1 to 4.7 | **34** | 49 to 69 | **2** | 0.6 to 1.2, 1.7 to 2.9 |
| a power cut of every node | 2.3 | 71 | **93** | 20 | 95 | 49, 70 |

| step | half of the machines | 90% | the last | the limit |
|---|---|---|---|---|
| The load is applied, s | 237 | 237 | 237 | 84 |
| A round is answered, mean ms | 31 | 86 | 203 | 7 |
| The same, with new targets | 61 | 187 | 611 | 13 |
| After the power cut, s: a voter is ready | 25 | 25 | 25 | |
| a replica | 52 | 65 | 83 | |
| a gateway | 65 | 88 | 105 | |

| ms, in the second minute | whole | snapshot | sizes | rounds | solving | the limit |
|---|---|---|---|---|---|---|
| the mean plan | 926 | 56 | 141 | 581 | 147 | 500 |
| the slowest hundredth | 3,228 | 66 | 162 | 1,669 | 1,330 | |

| percent of the time, during plans | computing | compiling, collecting | sending | on disk | held back | waiting |
|---|---|---|---|---|---|---|
| gateways | 30 | 8 | 27 | 0 | 10 | 26 |
| replicas | 49 | 7 | 15 | 0 | 6 | 23 |
| log nodes | 10 | 1 | 30 | 1 | 8 | 51 |

**What stands in the way of 1 s is the replicas' work for a plan.** A call still costs 4.5 core-ms, against 4.8, and a plan still scans about 15M pairs. So the replicas are 77% busy, and whichever group is slowest is saturated and sets every round.
With 800 planners one group caused 94% of the tail, and queued calls for 680 ms. Seven spares, two thirds idle, cannot help it, as a group has exactly three replicas.
The classes `list`, `places-5000` and `target-3%` are a sixth of the plans and over half of the pairs scanned, and `list` nearly doubled its scan within five minutes of changes.

**Two requirements failed.**

- **Under single faults, two plans were refused, and waited 31 and 34 s.** All six waits over 20 s were `short-rows` plans that scanned 128M to 303M pairs, most in 17 or 19 rounds. With 200 groups a replica does an eleventh of that.
- **The harness found a wait of 24 s, at the gateway that had restarted.** It was on a saturated core, said that it was ready after 26 s, and its sizes then fell 30 s behind. The harness excuses a node only until it is ready, and charged the wait to the next fault.
  It kept every other promise, over 1,360 answers. The same befell a slow gateway after the power cut: its sizes lagged until the traffic ended, so the cluster was not healthy after 180 s. **A gateway that is behind still takes batches, which take the core that it needs to catch up.** That is not fixed.

The benchmark's answers of this run got only the checks that are made as they arrive, and the pinned repeats. No batch was given up.

## Slips

- The harness's audit of the first run did not finish, and left 523 answers unjudged. It bisected a hundred of the benchmark's snapshots for each batch. It now looks first just before the acknowledged one.
- Each driver repeated 32 plans after each phase, which cost 13 core-hours. They now share the 32.
- A replica took 51 to 77 s to be ready after its power cut, so the next two faults overlapped it, and the harness charged their calls to the first.
- I expected a fault behind the refusals under single faults. The times of the plans showed one dear question.

## The second run's answers

Afterwards 60 answers of each mix were compared with exact greedy on the 2B pairs. The worst had 98.8% of its reach, the largest error was 0.62%, and no promise was broken.

## The run on 500 machines

**1,000 machines were not to be had, so this is the largest cluster that was.** It ran `f440bef1` once, on a new seed: 5 voters, 34 log nodes, 62 gateways, 294 replicas in 98 groups, 100 spares and five drivers.
The data, the rates and the gateways were those meant for 1,000. A replica had twice the data, and a round half the groups. Questions 7 to 10 are therefore answered only for 500.

| phase | median, s | p99 | longest | plans a second | acknowledgements: median, p99 |
|---|---|---|---|---|---|
| the first 62 s after the load | 0.37 | 3.9 | 7.0 | 136 | 0.6, 1.2 |
| the next 39 s | 0.30 | 1.35 | 3.3 | 214 | 0.5, 1.1 |
| every target new | 0.34 | 1.33 | 2.5 | 197 | 0.5, 1.1 |
| 800 planners | 1.44 | 3.7 | 8.9 | 513 | 0.8, 1.5 |
| 80 again, in the fifth minute | 0.26 | 1.22 | 3.4 | 252 | 0.5, 1.0 |
| then through only 24 gateways | 0.41 | 1.95 | 5.4 | 157 | 0.9, 1.7 |
| nine single faults | 0.28 to 0.36 | 1.2 to 1.7 | 3.6 | 192 to 233 | 0.7 to 1.2, 1.2 to 3.1 |
| a power cut of every node | 0.56 | **58** | **62** | 44 | 31, 72 |

No plan of 146,037 was refused or left unanswered, and no batch was given up. Batches were refused 4 times when a gateway lost power, and 262 times after the cut of all.
**Two goals are missed:** a p99 of 1 s, and every plan within 30 s of the power cut. 800 planners meet their 5 s.

The harness kept every promise over 12,984 calls, and judged all of its answers. Its first check, which lacks the log of faults, flagged one call that was sent as the power was being cut.
300 answers of each mix were compared with exact greedy, 73 of them from the phase with faults. The worst had 98.6% of its reach, or 98.3% with new targets. The worst error was 0.67%, and no promise was broken.

### Where the time went

| step | half of the machines | 90% | the last | the limit |
|---|---|---|---|---|
| The load is applied, s | 128 | 128 | 138 | 37 |
| The load is in the sizes, s | 132 | 133 | 133 | |
| A round's hubs have answered, mean ms | 17 | 26 | 33 | 5 |
| The same, with 800 planners | 34 | 55 | 76 | 5 |
| A hub's groups have answered | 4.8 | 6.9 | 10 | 2.7 |
| After the power cut was ordered, s: a node is started | 21 | 23 | 25 | |
| a voter is ready | 43 | 43 | 43 | |
| a replica | 53 | 57 | 64 | |
| a gateway | 66 | 68 | 71 | |

| ms, in the fifth minute | whole | queue | snapshot | sizes | rounds | solving | the limit |
|---|---|---|---|---|---|---|---|
| the mean plan | 302 | 0 | 38 | 48 | 111 | 104 | 156 |
| the slowest hundredth | 1,536 | 1 | 45 | 56 | 398 | 1,036 | |
| the mean with 800 planners | 1,537 | 775 | 57 | 226 | 247 | 232 | 1,100 |

The limits keep today's work, and drop only waiting and uneven load.

- **The load** kept 143 cores busy for 128 s, which is 37 s of 495. With these roles the gateways would need 64 s.
- **A round** needs two round trips of 2 ms, and one call's 0.7 core-ms.
- **A plan:** saturated gateways answered 513 a second, at which 80 planners would wait 156 ms. With 800, gateways, replicas and spares were 72% busy together, so an even spread over them would give 1.1 s.

| percent of the time | computing | compiling, collecting | sending | on disk | held back | waiting | for |
|---|---|---|---|---|---|---|---|
| load: gateways | 18 | 12 | 19 | 0 | 5 | 45 | the four senders, and the log |
| load: log nodes | 10 | 2 | 33 | 0 | 6 | 48 | blocks |
| load: replicas | 11 | 10 | 6 | 0 | 2 | 70 | blocks |
| plans: gateways | 29 | 3 | 26 | 0 | 5 | 37 | rounds, sizes and the snapshot |
| plans: replicas | 24 | 3 | 17 | 0 | 2 | 54 | calls |
| plans: spares | 6 | 1 | 34 | 0 | 3 | 56 | calls to pass on |
| plans: log nodes | 9 | 0 | 22 | 0 | 2 | 67 | blocks |
| plans: voters | 16 | 0 | 21 | 1 | 1 | 61 | commits; the busiest was at 78% |
| 800 planners: gateways | 48 | 7 | 29 | 0 | 12 | 4 | |
| 800 planners: replicas | 38 | 5 | 22 | 0 | 3 | 31 | calls |

The shares are measured. What a role waited for is inferred from the stages of its calls.

**Why the last were last.**

- **Plans: more work on one core.** The slowest hundredth had seven rounds against three, and solved ten times as long, on a gateway that was 63% busy. No class had over a quarter of them. The slowest third of the gateways took 1.6 s for theirs, and the quickest 1.2.
- **Rounds: no group stood out.** The worst caused 5% of the tail, against 72% on 100 machines. A call queued for under a millisecond.
- **The first 20 s after the load: waiting for others.** The sizes took 5 s to catch up with the load, and the slowest plans waited 4 s for them. From then on the p99 of each ten seconds fell from 1.9 s to 1.3, as the gateways' compilers went from 19% of a core to 6%.
- **The last replica of the load** was 37% busy on a machine of the usual speed. I did not find out why it ended 10 s after the others.
- **After the power cut: slower machines.** The last replica and gateway were on machines about 1.5 times slower than the median. Plans stopped 9 s after the cut was ordered and resumed at 62 s. No node ran for about 12 s of that, and the voters then needed 20 s.
  Ingest then ran at up to 7M changes a second, and had caught up by 110 s.

**So the bottleneck has moved from the replicas to the gateways' solving.** That is what stands in the way of 1 s: the slowest hundredth solve for 1.0 s, and all else takes them 0.5. More replicas cannot help, and 1,000 machines would add only replicas and spares.

### Gateways

With 62 gateways the same cluster answered 1.6 times the plans of 24, which were 91% busy. That is one pair of phases in a row, and the other 38 still followed the changes.
I had expected a p99 of 2 s, which the 24 gave. The 62 were not timed cold against the 24.
`configure` now gives an eighth of the hosts, from 24 to 64. Sizes other than 100 and 500 are not measured.

### Rehearsals

| cluster | what it showed |
|---|---|
| All 995 members on six 8-core machines, one JVM on each | It founded, and then failed: a process could open 20,000 files, and a node has about 185 connections. |
| The same, with three JVMs on each; twice | It founded in under a minute, loaded and planned. After a power cut it served again while a log node and a replica stayed away, though one starved machine's nodes took over three minutes. |
| 16 machines | Every step worked. **After the power cut, ingest collapsed:** two cold gateways had 64 waiting batches each, saved about ten in 75 s, and eight were given up. `6ec29fc8` addresses that, and came after the run on 500. |
| 48 machines, with deputies | After the power cut plans waited 46 s, and batches 61 s. None was given up. |

**1,000 machines were refused again,** with the kit built for 995 members and 200 groups. So questions 6, 7, 9 and 10 are answered only for 500, and for 200 groups on 63. We did not repeat the 500, since no question was left that they answer.

**Ingest now recovers after a power cut.** `ae6f605c` ran on 15 one-core nodes and three drivers, with 40M pairs, and the changes a gateway takes among 1,000. Both gateways were ready 33 s after the cut, the longest plan waited 37 s and the longest batch 47 s.
None was refused or given up, and the harness found every promise kept. That is one run, and the first rehearsal's exact rates were not kept, so it is not a strict comparison. `rehearse` and `check` also passed whole on that build.

### The check against exact greedy

It took 9 minutes of 8 cores for 120 answers. Counting a segment's live pairs now has no branch, and covering it takes one pass instead of two. On 200M loaded and 170M live pairs, the same 30 answers took 36 core-s instead of 54, with the same verdicts. The two changes were not timed apart.
The live rows are transposed in ranges, on all cores. On the 500 machines' 2B loaded and 1.6B live pairs, it took 15 core-minutes to build and 15 core-s an answer, and the heap reached 42 GB.

The false alarm with 200 groups is gone. An exact answer that fails on both extremes is now judged on sets of batches in doubt that give its picks just the reach that it claims, and must pass whole on one of them.
The search adds one batch at a time, so it can miss a set of several. That can raise a false alarm, but excuses nothing.
