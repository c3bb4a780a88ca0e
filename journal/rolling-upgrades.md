# Rolling upgrades

## The problem

Every upgrade stopped the whole cluster, which cost planners 44 to 90 s on small data. Links and elections demanded equal versions, JSON is read strictly,
replicas are copied as files, and the first new leader retired the old solver under the gateways that still had only that one.

## One level for all formats

| option | verdict |
|---|---|
| A version range for each call, agreed by link, as in Kafka | Not built. Messages are relayed by hubs and deputies, and stored in the catalog's log, so the link does not know their reader. |
| Protobuf | Not built. It would rewrite the calls in 27 files, and stored formats would still need a level. |
| One level, which the catalog commits | Chosen. |

- **The level is static in a process.** Some 29 formats have static encoders, in modules that know no node. The cost is that the simulation cannot mix levels, so real processes test that.
- **The catalog judges by boots, not by heartbeats.** A node could go back to the older release between a heartbeat and the commit. Its `Boot` is in the same log as `RaiseLevel`, so one of them comes first.
- **A node must know the level before it speaks.** Starting at a build's oldest level is wrong from the third release on, whose builds no longer read it. So the level is on the disk, and in the greeting for an empty disk.

## The solver

| option | verdict |
|---|---|
| Each build keeps the last solver | Not built: two planners to maintain. |
| Each gateway plans with its own | Breaks the promise that one snapshot gives one answer. |
| Switch at `reach upgrade` | By then no gateway has the old solver. |
| Follow most gateways, and pass plans on | Chosen. It also works backwards. Half the gateways plan for all at the middle of a roll. |

## Evidence

`NextBuild` edits the sources and compiles a second build, so the product has no switch for tests.
In one run of `RollingUpgradeIT` on a busy machine (6 nodes, 4 planners), eight restarts and the rise of the level left no call to a running gateway unanswered.
The longest wait was 0.94 s, against 0.78 s in the calm before. 24 nodes at full load were not measured.
