# Figures on many machines, up to 0.5.0

**996 one-core machines hold 2B pairs, take 2M changes a second, and answer 80 planners with a p99 of 4 to 7 s.** No wait reached the required limit of 30 s, from the end of the load on or under faults.
The targets for waits are all missed. **With 20B pairs on 100 machines the p99 is 21 to 22 s once the nodes are warm, but about 80 s in the first minutes, which misses the requirement.**

## Method

Each node is a virtual machine with one AMD EPYC core and 4 GiB, with default settings, mutual TLS and HTTPS. `configure` chose [the roles and groups](../docs/operations.md#on-many-machines) from a plain list of hosts: 5 catalog
nodes, 66 log nodes, 124 gateways and 801 shard nodes, with 600 shards in 200 groups of three replicas. Four more machines send the load, with 8 cores each, or 3 in the runs on 100 nodes. The network is tunnelled, and the tunnel uses the node's own core.

Each figure is from one run, begun from a cold start. **The machines differ in speed by a factor of two or more, and drift within an hour.**

```sh
./reach configure --hosts hosts.txt --dir prod    # then ./reach node FOLDER on each machine
./reach init --dir prod

# On load machine i of 4. All four end a phase before any begins the next.
common="--url $gateways --token-file token --ca-file ca.pem --shape wide --pairs 2B --seed 71 --part $i/4 --history out"
plan="$common --phases plan --ingest 500k"
./reach bench $common --phases load --load-senders 93
./reach bench $plan --planners 20 --warmup 60 --seconds 40
./reach bench $plan --planners 20 --warmup 0 --seconds 30 --mix new-targets
./reach bench $plan --planners 20 --warmup 0 --seconds 125    # with faults
./reach bench $plan --planners 200 --warmup 15 --seconds 25

./reach bench waits out-*/0002-*    # and so on, for each phase
REACH_JAVA_OPTIONS=-Xmx40g ./reach bench check --check-answers 300 --check-seconds 0 out-*
```

Planning begins a few seconds after the load's last acknowledgement, which is how long the benchmark takes to start.

## On 996 machines

These are of commit `297ceb6`, which is older than the runs on 100 machines. Waits are in seconds.

| measure | required | target | wide | deep |
|---|---|---|---|---|
| longest wait in the first 100 s after the load | 30 | 5 | 16.5 | 15.0 |
| second minute: median, p99 | p99 30 | 0.1, 1 | 1.1, 4.1 | 1.5, 7.2 |
| the same, plans/s | | | 62 | 42 |
| every target new: median, p99 | p99 30 | p99 2 | 1.5, 3.2 | 1.5, 4.9 |
| time-weighted p99 under [faults](#faults), in the worst phase | 30 | 3 | 20.6 | 18.3 |
| refusals in any plan phase | | 0 | 0 | 0 |
| worst quality, of 300 answers of each mix | 95% | 97% | 98.8% | not checked |
| reach error: worst, median | worst 2% | median 0.3% | 0.83%, 0.07% | not checked |
| broken promises | 0 | 0 | 0 | 0, as answers arrived |
| live changes, M/s | 2 | | 2.0 | 2.0 |
| acknowledgement p99, ms | | 250 | 446 | 622 |
| load by segment, M pairs/s | | 20 | 21 | 16 |
| 800 planners: median, p99 | | p99 3 | 2.4, 6.7 | 3.5, 13.5 |
| the same, warm questions alone | | | 2.3, 6.7 | 3.4, 13.4 |
| the same, plans/s | | 4 times the 49 of 98 machines, on wide | 319 | 209 |

**The deep answers were not compared with exact greedy.** On 297 machines, with an earlier build, 600 deep answers had a worst quality of 99.3% and a worst error of 0.50%.

No node passed 3.5 GiB with its mapped files. The JVMs are still compiling in the second minute: in the fifth, 80 planners got about 90 plans a second on wide data and 56 on deep.

### Faults

Each kind of fault hit a shard node, a deputy, a gateway and the catalog's leader. Slowed machines got 200 ms of delay, and the shard and log nodes 20 disk operations a second. To slow the leader, all voters got 100 ms.
A cut took 15 to 30 s to reach every machine, so later faults fell into the phase with 800 planners.

| data | planners | faults | time-weighted p99 | longest wait |
|---|---|---|---|---|
| deep | 80 | cut off, paused, slowed | 6.8 | 9.8 |
| deep | 800 | killed and restarted | 18.3 | 24.9 |
| wide | 80 | cut off, with all five voters in three turns; paused | 20.6 | 21.5 |
| wide | 800 | paused, slowed | 9.2 | 12.5 |
| wide | 80 | killed and restarted, slowed | 5.0 | 6.5 |

In the third row no plan was answered for about 15 s, when overlapping cuts may have hit three voters at once.
The last row's answers got only the checks that are made as they arrive.

## On 100 machines

These are of commit `d0a7946`, with 2B pairs and the usual roles: 10 log nodes, 25 gateways and 18 groups. The commands are those above, with `--load-senders 19`, and without faults or 800 planners. Waits are in seconds.

| measure | wide | deep | 0.3.0, wide |
|---|---|---|---|
| longest wait in the first 100 s after the load | 15.0 | 26.1 | 27.6 |
| second minute: median, p99 | 1.6, 4.9 | 1.5, 9.3 | 4.5, 7.9 |
| the same, plans/s | 45 | 42 | 17 |
| every target new: median, p99 | 3.5, 7.7 | 1.6, 5.5 | p99 24.1 |
| the same, plans/s | 21 | 41 | 6 |
| refusals; broken promises | 0; 0 | 0; 0 | |
| worst quality | 98.8% | 99.2% | |
| reach error: worst, median | 0.84%, 0.07% | 0.49%, 0.00% | |
| live changes, M/s | 2.0 | 2.0 | |
| acknowledgement p99 in the second minute, ms | 459 | 1,304 | |
| load by segment, M pairs/s | 9.0 | 9.2 | 4.3 |

Of each mix, 300 wide answers and 150 deep ones were compared with exact greedy. 0.3.0 ran earlier, on 98 other machines and without removals, so small differences from it mean nothing. [The journal](cluster-runs.md#going-up-to-1000-machines) has
earlier builds on 98 and 297 machines.

## Ten times the data

20B deep pairs were loaded onto the same 100 machines, with [`configure --dense`](../docs/operations.md#on-many-machines): 15 gateways, and 80 shard nodes in 24 groups that also hold the log. A replica then had 830M pairs, and about 7 GB on disk with
its history. Every phase had 80 planners and took 2.0M changes a second. The target for the p99 is 2 s, and the requirement 30 s.

```sh
./reach configure --hosts hosts.txt --dir prod --dense    # then start the nodes, and run init
common="--url $gateways --token-file token --ca-file ca.pem --shape deep --pairs 20B --seed 71 --part $i/4 --history out"
plan="$common --phases plan --ingest 500k --planners 20"
./reach bench $common --phases load --load-senders 24
./reach bench $plan --warmup 60 --seconds 60
./reach bench $plan --warmup 120 --seconds 90    # after restarting every node
./reach bench $plan --warmup 20 --seconds 90
./reach bench $plan --warmup 0 --seconds 45 --mix new-targets
./reach bench $plan --warmup 10 --seconds 60
```

| build | window | plans/s | median, p99, s | longest, s | refusals of plans |
|---|---|---|---|---|---|
| `8de878d`, partly patched | the second minute after the load | 3.3 | 21, **77** | 125 | 95 |
| `d0a7946` | 2 to 3.5 minutes into planning, after every node restarted | 12.0 | 5.8, **82** | 129; one unanswered | 121 |
| `d0a7946` | 4 to 6 minutes | 10.0 | 7.4, 22.3 | 51 | 2 |
| `d0a7946` | the seventh minute, with every target new | 5.6 | 11.8, 22.3 | 28 | 0 |
| `d0a7946` | 7.5 to 8.5 minutes | 10.8 | 6.9, 21.2 | 29 | 0 |

- **The first minutes after a clean load have not been measured.** The first row had lost eight shard nodes to [a leak](dense-replicas.md#on-100-machines) that later builds lack.
- **A restart of every node is slow at this size.** The gateways were ready after 2 minutes, and then answered under 3 plans a second for 2 more. They were still compiling, and six replicas began behind.
  The second row counts the questions that were still waiting from that time.
- The load took 30 minutes, and ran at up to 17M pairs a second.
- These answers got only the checks that are made as they arrive, which found no broken promise. They were not compared with exact greedy.

## Limits

- **A plan through the shards takes a second or more, however many machines there are.** It makes 5 to 8 rounds, and each waits for the slowest of 200 groups, about 180 ms. More machines add throughput, and shorten the tail.
- **Every gateway follows every change,** which takes about a fifth of a core with its network. Prefer a few gateways with several cores.
- **Ingest can take all of a one-core shard node.** 83,000 changes a second take a quarter of one while its lists fit the page cache, which is up to about a billion pairs in 4 GiB. Beyond that, keep a group under
  about 30,000, or give it more memory. A group that falls behind holds up every gateway's [sizes](../docs/stream.md), and `status` says so.
- **Loading by segment is bound by the log nodes,** at 0.3M to 0.9M pairs a second for each. With `--dense`, a slow replica that also serves the log can fall minutes behind. The catalog's leader was also saturated while 40M names arrived.
- **Each group looks up every segment that a plan reads.** Choose no more groups than the default, unless the cluster will grow.

[The journal](cluster-runs.md) has the profiles, and what was tried.
