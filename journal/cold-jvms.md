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
