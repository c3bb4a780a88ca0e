# Cold JVMs on one core

On real one-core machines, compiling took 20 to 45 s of a node's first minutes, and a quarter to a half of its CPU. I
hoped that a JVM setting would take most of that away. None does, except on the catalog's nodes.

The rig had one node of each role: the gateway and the shard node on a core each, and the catalog and the log node sharing
a third. It started them, loaded 20M wide pairs, and ran one planner with 50,000 pairs/s of ingest. Other work shared the
machine, so differences under about a fifth are noise.

One run each, over HTTP, with 50 s of plans:

| setting | ready, s | load, s | plans in each 10 s | optimising compiler on the gateway, s | all CPU on the catalog node, s |
|---|---|---|---|---|---|
| default | 13.5 | 16.6 | 25, 40, 62, 70, 56 | 12.4 | 20.1 |
| ahead-of-time cache, trained on this very run | 8.8 | 23.8 | 19, 47, 60, 53, 50 | 14.1 | 19.8 |
| less inlining | 14.6 | 21.3 | 17, 36, 35, 40, 43 | 9.1 | 21.1 |
| less inlining, and optimise later | 10.5 | 16.3 | 21, 31, 40, 36, 46 | 5.2 | 18.7 |
| the quick compiler alone | 10.5 | 32.9 | 24, 26, 31, 29, 25 | 0 | 14.9 |

Then over HTTPS, with 60 s of plans, in turn:

| setting | plans in all | optimising compiler on the gateway, s |
|---|---|---|
| default | 293, 292 | 15.5, 15.2 |
| optimise later: thresholds 3 to 6 times as high | 246, 284 | 10.3, 9.3 |
| compiler threads at a lower priority | 281, 288 | 16.6, 14.5 |

- **The ahead-of-time cache** of Java 25 saves about 4 s of start-up and nothing after it. It holds classes and profiles,
  and the compiler still has all its work to do. It would cost a training run for each build and 50 to 75 MB for each role.
- **Compiling less** saves what it promises, and slower code takes it back within the minute.
- **The serial collector** changed nothing in start-up or loading.
- **The quick compiler alone** halves a gateway's speed, but saves a quarter of a catalog node's CPU, since that has no hot
  loops. With 1,000 light nodes calling one-core voters, it cut a new leader's CPU from 81% to 57%, and raised a
  long-warm leader's from 47% to 52%. A leader is short of CPU only when it is new, so catalog-only nodes now use it.

A node of a 992-node cluster listens after 5 to 6 s of CPU, about the same as one of four. So the size of the member list
is not what makes a large cluster slow to start.

## A lighter optimiser, and a rehearsal

These runs had 24 nodes on 32 cores, 200M wide pairs, 80 planners and 2M changes a second, with the two builds in turn.

**Seven flags** cut inlining and passes over loops. The second row also had the rehearsal and [earlier hedges](hedging.md#no-floor), so it does not show the flags alone. A prototype with only the flags compiled for a fifth to a third less.

| 25 to 37 s after the load | compilers, cores | plans/s | p99, s |
|---|---|---|---|
| before; the host was busy for the first run | 2.7, 2.5, 2.5 | 53, 62, 70 | 2.4, 2.2, 1.8 |
| after | 1.5, 1.6, 1.3 | 72, 67, 71 | 1.9, 2.0, 1.8 |

That frees a core. The plans a second are within the noise, and the load took 25 to 26 s where it had taken 23 to 24.

**A gateway rehearses** until its first planner comes: one plan of the real data for each million pairs, up to 100 plans or 30 s. Made-up data in the gateway would leave the shard nodes and the calls cold, so that was not built.
Both builds here have the flags. Other tenants took the host's cores in five of the six runs, and most in two with the rehearsal.

| first 20 s after the load | core-s lost to the host | plans/s | p99, s | p99 of the next 12 s |
|---|---|---|---|---|
| without | 32, 112, 34 | 42, 40, 44 | 5.5, 4.9, 6.0 | 1.9, 3.4, 1.5 |
| with | 598, 457, 1 | 12, 25, 70 | 10.5, 5.0, 2.8 | 4.0, 3.5, 1.4 |

Only the last pair is comparable. There it halves the first p99, to about twice the later one. That is one run, and should be repeated.

**Log nodes** now use only the quick compiler, as voters do. In the same runs their compilers fell from 0.2 cores to none, and slower code took most of that back: the four used 1.3 to 1.4 cores, against 1.3 to 1.6.

**The ahead-of-time cache** was tried again on one node with 30M pairs and four busy cores.

| core-s | until ready | after 24 plans |
|---|---|---|
| default | 14.9, 13.6 | 27.0, 28.1 |
| the seven flags | 14.2, 10.4 | 28.3, 21.1 |
| the cache | 10.9, 10.0 | 20.6, 19.1 |

It saves a quarter. But making it took 50 core-s and 100 MB, and it fits only one build on one JDK, so a release cannot ship it. It was not used then.

## The cache, with linked classes and profiles

[A fault run](fault-runs-0.9.0.md) failed on a plan that began just after every node had started. We sampled such starts with the harness's load: 8 nodes and 48 planners on 6 cores.

| share of the cores | while replicas open and the first plans run | the next 10 s |
|---|---|---|
| the two compilers | 37% | 43% |
| vector loops that were not optimised yet, with their page faults | 14% | 2% |
| replaying the stores' logs, nearly all of it in those loops | 8% | 0 |
| the kernel clearing new pages, in any thread | 15% | 6% |

Scrubs, applying the backlog and copies of sizes each took under 3%, so nothing that could wait was worth putting off.

**Three things had kept the cache from helping.**

- No fault run had one, since only `reach prepare` made it. Now `reach build` does too, in about 150 core-s and 130 MB. Building on the way to another command still does not, nor does a first `up`, which would take a minute longer.
- Its training asked four plans, too few to leave a profile. `Practice` asks 400, and as many counts.
- A JVM that starts with an incubating module drops the cache's linked classes. A node now adds the Vector API's module once it runs, through the JDK's internal `Modules.loadModule`. Where that fails, it keeps to the scalar loops, and its first line in the log says which it has. A merge took 239 ms this way, 250 with the option and 450 without vectors.

Every node was killed twelve times in a row, and came back with the settings below, in this order. The data grew throughout and the machine's load was about 100, so only neighbours compare, and roughly.

| seconds from the kill | the first plan | `up` returns | plans in the next 8 s | longest wait of those begun in its first 3 s |
|---|---|---|---|---|
| **linked, with profiles** | 17.0 | 22.2 | 786 | 1.5 |
| no cache | 21.6 | 29.8 | 459 | 2.3 |
| profiles, not linked | 18.9 | 26.4 | 592 | 1.8 |
| no cache, no vectors | 19.6 | 25.6 | 383 | 4.0 |
| linked, no profiles | 16.7 | 26.1 | 380 | 2.4 |
| no cache | 27.9 | 36.0 | 496 | 2.0 |
| **linked, with profiles** | 19.6 | 32.2 | 609 | 2.7 |
| that, with no vectors | 14.3 | 22.1 | 475 | 3.1 |
| that, with vectors and no huge pages | 19.3 | 31.2 | 340 | 4.5 |
| profiles, not linked | 21.1 | 29.0 | 385 | 3.2 |
| **linked, with profiles** | 21.4 | 30.5 | 419 | 2.5 |
| no cache | 27.1 | 35.8 | 431 | 2.3 |

So the first plan comes 5 to 8 s sooner. **The longest waits just after `up` are no shorter,** as that moment now comes earlier in the JVMs' lives, and the optimiser still takes three tenths of the cores then. The cache's effect on a long-warm node was not measured.
A fault run of 3 minutes on those cores, with seed 7303, one kill and two power losses of every node, kept every promise. The kill cost 4.24 s against a limit of 4.85.

## Vector loops on one core

On one core a shard node's optimiser is so busy that the vector loops stayed slow through the whole replay, and again for 12 s of the first reads, where they took three quarters of the queries' time.
[The runs with 40M names](catching-up.md#overlapping-the-steps) have the figures.

| option | result |
|---|---|
| Run the loops on made-up data from the start (`bd7a5b71`) | Lost. It takes 1.4 to 1.9 s in an idle JVM. In a starting node it took over 3 core-s from the replay, and still waited for the optimiser. |
| **Scalar loops for the first 90 to 180 s, with one or two cores** | Kept. The time is random, so that a group's replicas do not change together. Reads and loads go without the vectors' gain for that long, and the node is slow for some seconds when it changes. |
| The same with more cores | Not done. The two rows above with no vectors recovered sooner, but then had longer waits. |
| Send a growing share of calls to the vector loops | Not built. Both twins would stay in every hot caller. |
