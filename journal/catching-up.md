# A gateway that starts

## The problem

On [100 one-core machines](a-test-for-every-size.md#the-second-run-on-100-machines) a restarted gateway was ready while its sizes were 22 to 32 s behind, and plans waited 93 s after a power cut. The samples of that run show where its core went.

| gateway | what it did |
|---|---|
| restarted alone | It listened after 18 s. The thread that unpacked its copy of the sizes got 1.5 core-s in 10 s. Its polls for old steps were hedged through every relay down to its own node, which then spent 2 core-s merging them itself. |
| after the power cut | Uploads and waiting plans took up to 2.7 of every 5 s, and for 45 s no batch was saved. The sizes' thread got a tenth of the core. |

Following the stream takes 8% of such a core. So the work was small, and the share was wrong: the system shares a core by thread.

## Who gives way

| option | result |
|---|---|
| Priorities for threads | The JVM needs privileges to raise one, and uploads also cost the kernel. Not built. |
| Not listening until it is level | Probes, `status` and `init` need the port. Not built. |
| Always refusing batches while behind | After an outage every sender would go round all gateways, and each refusal costs an upload. A missing group would stop ingest. Not built. |
| Leaping again | A copy costs what about 10 to 20 s of steps cost, by those samples. Not built. |
| **Refusing if most others are level, and holding if not, for at most 30 s** | `CatchUp` has the rules. |

At first a running gateway that fell 5 s behind refused batches too. On starved cores that refused one in a whole cluster, which `RollingUpgradeIT` caught. Now only a starting gateway does.

*Most* others, since the first gateway to recover would otherwise get the work of all. The client now avoids a gateway that gave 503, as it prefers the one with the fewest of its calls, which is the one that refuses.
A poll that is over 200 snapshots behind is hedged only after 1.5 s.

**Three pinned cores could not show the first fault.** They carry a twentieth of the stream, so a gateway that restarted alone was ready after 13.1 s before and 11.0 s after, in one run each, and lagged in neither.

## Letting the backlog in

[Holding batches had lost before](outage.md#plans-that-wait-through-a-start), because they were released together. It took three tries here. The rig had two gateways on one core, and a core each for the shard node and for the rest.

| the held batches go on | result |
|---|---|
| two at a time, and each after 5 s at the latest | With 8 planners and 200,000 changes a second, 6 batches were saved in the 35 s after the gateways were ready. They overfilled their queue, which cut every deadline to 15 s, so batches were parsed, refused and sent again. |
| in order, three at a time and at least two a second; a parsed batch always gets 5 s | With 4 planners and 60,000 a second, the backlog was gone in 35 s. But on 16 machines, with 64 senders for each gateway, about 10 of 130 batches were saved in 77 s. Each waited until its sender had given up. |
| **fresh ones first, and no further turn while the parser is busy** | With 8 planners and 100,000 a second it saved 77,000 a second over the run, against 10,500 for the row above, in one run each. A stale batch waited up to 99 s. It has not run on separate machines. |

## Starting from disk

A saved file is of use only if the catalog has lost nothing since. The history's id cannot show that, since a cluster that is restored from old disks keeps it and uses its numbers again. Totals and the last entry's hash, which the prototype compared, can agree by chance.
A node's commit mark shows it exactly, as the node talks to no catalog that lacks its mark. So each file gets a *stamp* of the mark. It costs one sync, and needs no call.

- **Sizes.** The tables that are saved for old pins now outlast the process. Each gateway adds the sums since its last one, so none waits for another's count or copy.
- **Names.** A start no longer uses up the copy, or reads the log. The index is kept too, and is read into memory, since a mapped page could change after its check.
  The prototype mapped named files for good. Here they lose their names once the next copy is made, so another program can harm a running gateway only in its first minute or two, and then only by stopping it.
- **The ahead-of-time cache** had [lost twice](cold-jvms.md) for the cost of making it. `reach prepare` makes it in 25 to 45 s on three cores, from a whole cluster in one JVM. It holds no machine code, so it fits other processors.
  The Vector API's module turns off the linking of classes ahead of time, so it saves less than it could. Turning off its profiles changed nothing.

| a gateway on one core, one run each | listens, s | main thread, core-s |
|---|---|---|
| before | 6.7 | 2.9 |
| with the cache | 5.1 | 2.0 |
| and without the parser of commands | 3.5 | 1.4 |

## Every node is killed

24 nodes shared 32 quiet cores, with 200M wide pairs, 80 planners and 2M changes a second. 0.8.0 and this build took turns, so the difference includes all of this release's other work. Nothing was refused.

| seconds from the kill | 0.8.0 | now |
|---|---|---|
| the catalog has a leader | 9.3, 8.4, 8.4 | 8.0, 7.4, 6.5 |
| the first plan | 18.6, 15.8, 16.5 | 15.2, 14.3, 13.3 |
| the longest wait of a plan | 31.7, 28.4, 27.4 | 17.7, 17.1, 16.8 |
| the longest wait of a batch | 15.2, 14.0, 12.7 | 20.3, 18.9, 18.1 |

So the goal of 10 and 15 s is missed, and batches pay 5 s. What remains is a chain: the voters, and then the replicas.

**With 40M names the limit of 30 s was not met** on three pinned cores of a busy machine. One gateway served 20 planners, the shard node had the second core, and the voter, the log and the benchmark shared the third. Each row is one run.

| | the names' thread, core-s | the shard node is ready, s | the gateway | longest wait |
|---|---|---|---|---|
| the copy, with a stamp | 6.6 | 16.7 | 17.9 | 32 |
| and the index | 1.7 | 19.6 | 21.2 | 47 |

The index saves 5 core-s, but the gateway then only waits for the replicas. After that the 20 cold plans share its core with the compilers. Why the second run's took twice as long was not found.

**Not built.** Checking the signed jar that reads certificates takes about 0.7 s of every start. The compilers still take a third of a start.

## Overlapping the steps

A shard node opened its stores only once the catalog answered. It now opens them meanwhile, within the heap's limit. Such a store is no replica yet: it is asked about, and then used, rebuilt or closed, exactly as one that was opened later.
`OpeningOrderTest` shows the overlap. It was not timed by itself, and gains at most the voters' lead over the shard nodes, which was 3 s below and 20 s on 500 machines.

A gateway, a shard node, and a voter with the log had a core each, on a busy machine. There were 30M wide pairs and 39M more names under one prefix, which every plan excluded. 20 planners and 50,000 changes a second ran through a kill of all three.
The runs were in the order of their numbers. Nothing was refused.

| seconds from the kill | runs | the replica answers | longest wait of a plan |
|---|---|---|---|
| before, with no cache | 2, 6 | 20, 16 | 40.0, 42.9 |
| early stores, and [the cache](cold-jvms.md#the-cache-with-linked-classes-and-profiles) | 4 | 12 | 42.7, with a profiler attached |
| and a [warm-up of the vector loops](cold-jvms.md#vector-loops-on-one-core) | 1, 3 | 16, 21 | 29.7, 46.4 |
| in its place, no vectors | 5 | 12 | 31.7 |
| **scalar loops at first, and whole chunks of names matched at once** | 7, 8, 9 | 9, 10, 15 | 25.7, 23.2, **30.8** |

**So the 30 s are met in two runs of three.** In the last, the same steps took longer from the very start of the JVMs, so the machine was probably busier. The gateway's core is full from the first plan on, and a quarter of it goes to the optimiser.

- A prefix was matched name by name, which took about a second for these 39M. A chunk whose first and last names have it now matches whole. That helps only where a prefix's names arrived together.
- When the shard node turned to its vector loops under load, plans slowed for about 8 s. It was the only replica, so no hedge could help.
- Merges and the scrub take about 1 s of the shard node's core just as its replica opens. Putting them off was not tried.
