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
