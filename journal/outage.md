# After an outage, and beside a failure: what the waits are made of

All runs had 7 nodes on 4 cores of a busy machine, with 40M to 70M pairs.

## Every node is killed and started

The cores were busy throughout, so the wait is the work over the cores. One run, with 40M pairs and a short Raft log:

| by | s | core-seconds | of which, since the row above |
|---|---|---|---|
| a gateway listens | 14 | 51 | compilers 23, main threads 15, network threads 6, starting Ratis 3 |
| the catalog answers | 20 | 70 | compilers 9, network threads 3, replaying the Raft log 2 |
| the first plan | 31 | 110 | compilers 14, opening replicas 9, replaying names 3 |

We had guessed at timeouts in the catalog's recovery, and found none. Most of the work is that of starting JVMs. Two parts grow with use:

| cause | change | before, s | after, s |
|---|---|---|---|
| Voters replayed up to 20,000 entries. 7,000 took them 7.5 core-seconds, and more for compiling. | A checkpoint every 1,000 entries | from listening to the catalog: 13.2, 10.4, 13.5, 11.5, 14.5, 8.3 | 6.2, 10.9 |
| Every node opened its groups in the same order, so the last group had no replica until all were open. | Each of a group's nodes gives it another rank. | from the catalog to a plan: 15.3, 17.5 | 15.6, 12.8 |

Neither gain is clear of the noise here. The second needs idle cores, since the other replicas go on opening. In the simulation, six groups that take 3 s each all have a replica after 6 s and not 18.

Purging the Raft log as often as the state is saved would make a voter fetch a checkpoint after every short absence, so purges kept their pace.
Opening replicas before the catalog answers was not built. A node does not know yet which folders are still its own, and one whose heap cannot hold them all would never start again.

## One node fails

Four planners asked small plans and two producers sent small batches, whose usual wait was 0.06 s. These are the longest waits at gateways that stayed up, in one run each.

| event | plans, s | batches, s | cause |
|---|---|---|---|
| a log and shard node is killed | 0.3 | 0.3 | |
| it is paused | 0.7 | 0.8 | By the code, a commit mark waits up to 0.5 s for two nodes that do not vote, and this cluster had only two. |
| it runs for a tenth of the time | 0.5 | 0.5 | The same, for most calls. |
| the leader is paused or stopped | 1.1 | 1.0 | An election |
| it runs for a tenth of the time | 1.6 | 1.3 | |

The only refusals were a gateway's 503s between `SIGTERM` and its exit. It now stops listening instead, which clients and proxies already treat as a reason to try another.

## Two short fault runs

Both were at `045f929b`, with `--planners 40` on 4 cores.

| options | result |
|---|---|
| `--seed 1 --minutes 5` | Every promise was kept. It drew no single kill or pause. |
| `--seed 124 --minutes 3 --groups 72 --faults damaged_files,rollout,pause_one` | **`SHORT_WAIT` once,** 11.7 s against 4.7. The call was one of the run's first plans, on cold JVMs, and waits stayed near 7 s for half a minute. |

## A gateway with 40M segments

One node had 40M segments and 60M pairs in two groups, on three shared cores. It was killed and started, with the two builds in turn.

| | before | after the first three changes |
|---|---|---|
| first plan, s | 21.2, 20.8, 23.0 | 18.4, 16.4, 18.3 |
| replaying and sorting names until then, core-s | 15.4, 14.5, 16.2 | 12.2, 11.2, 13.0 |
| adding up the sizes, core-s | 3.2, 2.8, 3.1 | 1.9, 1.7, 1.8 |

| cause | change |
|---|---|
| The count began only after the last name, so that a gateway with a stuck dictionary held up no other. | It begins at once, and its result is lent before the names are in. |
| A name was hashed twice and searched for twice, and the sort checked it about six times. | Once each. |
| The size table copied its marks for each of its 600 pages. | It grows once for a tally. |
| Each entry of each group's sums updated five bitmaps. | They are made once, at the end. Not timed. |
| A batch that came before the dictionary had caught up logged known names again. | It waits for the dictionary. Not timed. |
| Plans at a restarted gateway waited for all this, beside gateways that were ready. | It passes them on until it has rehearsed. Not timed. |

About 4 s of the replay was the kernel's, and most of that is this virtual machine's first touch of memory: writing 1.4 GB took 3.3 s, and 0.3 s the second time. So we did not add a thread to write ahead.
Keeping the dictionary across restarts would save the rest, but it would be a stored format that must be checked against the catalog's history.

On 100 one-core machines with 2B pairs, a power cut of all gave waits of 64 to 82 s, before these changes. The catalog had a leader after 14 s, and the gateways had their 4M names 12 s later, on a sixth of a core each.
The one that counted had a fifth of its core, beside the compilers and the producers' batches. We first blamed the replicas, which the leader's log called answering only after 30 to 47 s. That line waits for their scrub, and queries do not.

## Elections on starved cores

Six nodes were killed and started on three cores of a machine with four times as many threads to run as cores. The first plan took 129 s, and the lead changed about ten times, since voters were kept from running for longer than the election timeout.
With a core for each node, 147 starts of voters in two fault runs took 5 to 27 s to catch up, with a median of 10. The timeout was left as it is, since a longer one would add to the cost of every leader's failure.

## Plans that wait through a start

Each node had a core: a lone voter that held the log, two gateways and a shard node. All were killed and started under load, with a warm page cache, on a machine that was otherwise busy.

| seconds after the kill, with 30M names | what has ended | a gateway's core-seconds |
|---|---|---|
| 6 | Gateways listen, and the catalog answers. | compilers 3, main thread 2.5 |
| 20 to 25 | The names are read. | names 8 to 10, compilers 2, batches 1, sizes 1 |
| about 30 | The names are sorted. | 3.5 |
| 39 to 47 | The 40 or 80 waiting plans are answered. | about 0.3 a plan |

The gateway's core is never idle, so the floor is the sum of that work: about 28 s with 20 planners a gateway. No order of the work gets it well under 30 s. That takes a dictionary, and its order, that outlast a restart, which were [built later](bugs/plans-wait-for-names-after-an-outage.md).

Clients multiply the work. One that waits asks another gateway too, and after 10 s asks again on new connections. So two gateways held up to four copies of each plan and batch. We tried four changes:

| change | reason | kept |
|---|---|---|
| A plan that waits for the sizes calls the roll only in its last 2 s. | Each copy called every group until its replicas had opened. | yes |
| A starting gateway offers a plan to three others, and not to all. | None is ready after an outage, and 24 gateways would all shake hands. | yes |
| A plan's place in the queue is that of its arrival. | It was taken after the wait for the sizes, so copies could run before first attempts. | yes |
| Batches wait unread until the plans that came during the start have ended. | Their backlog competes for the cores. | no |

With 60M wide pairs, 16 planners and 166,000 changes a second, and the builds in turn:

| longest wait, s | plans | batches |
|---|---|---|
| before | 24.2, 23.3 | 16.0, 12.2 |
| the first two changes | 19.1, 22.3 | 13.0, 13.8 |
| those, and held batches | 17.9, 17.3 | 35.6, 32.5 |
| all four | 15.6, 20.4 | 27.1, 26.9 |

The second change does nothing with two gateways, and the third's gain is within the noise. With 30M names all four gained nothing: 48 s against 47 with 80 planners, and 41 against 39 with 40.

**Holding batches back lost.** It is in `87b79a3f`. It saved plans about 3 s and cost batches about 20. Released together, dozens of copies shared one core with the plans, overfilled their queue, and passed the shorter deadline of an overload.
Left alone, most are saved while the gateway still waits for the replicas. Releasing them one at a time was not tried.

## A leader that is paused or killed

One run at full load had given waits of over 4 s, but its plans a second also fell to a third and stayed low, while other tenants took the host. We suspected the election, and it is not the cause.
With five voters on two cores, 15 pauses and kills stopped reads of the catalog for 0.6 to 0.9 s. So its timeout stays.

A pause had a second cost. With one log node and one shard node, plans that came just *after* two of four elections took 1.5 to 2.8 s. By the code, the log node's long poll was still at the paused leader, where silence looks like an idle log.
It moved on only when word of a new block came, and the new leader's second heartbeat is 1.4 s late, since its first round waits for the paused node.

Starting that poll again at the new leader's first heartbeat was built, and not merged. In the simulation a batch then reached the replicas within 0.2 s after the first two pauses, but not after the third. Leaving out the deposed leader did not make the test pass either, and the cause was not found.
