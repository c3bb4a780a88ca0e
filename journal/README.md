# Journal

Each entry records one decision: the problem, the options with their numbers, the choice and the wrong guesses. An entry describes the code as it was
then. [The manual](../README.md#documentation) describes it as it is.

| topic | entries |
|---|---|
| Picking segments | [screening](screening.md), [greedy](greedy.md), [shortlists](shortlists.md), [the review that screening replaced](accuracy.md) |
| A plan's cost | [plan cost](plan-cost.md), [dear plans](dear-plans.md), [narrow targets](narrow-targets.md), [plans at once](plans-at-once.md), [the path through the shards](shard-path.md), [reads under ingest](live-reads.md), [deep data](deep-data.md), [fan-out](fan-out.md), [standing sizes](standing-sizes.md), [the stream](stream.md), [standing sketch](standing-sketch.md), [admission](admission.md), [cold JVMs](cold-jvms.md), [runs on a cluster](cluster-runs.md) |
| The store | [any order of arrival](store.md), [what a change costs](change-cost.md), 0.3.0's [layout](storage-layout.md) and [merging](merging.md), [production's density](production-density.md), [memory limit](memory-limit.md), [replicas that outgrow memory](dense-replicas.md), [opening what 0.3.0 stored](migration.md) |
| The log and repairs | [log fan-out](log-fan-out.md), [truncation](truncation.md), [the tail of acknowledgements](ack-tail.md), [the cost of ingest](ingest-cost.md), [repair without room](repair-without-room.md), [evening out](evening-out.md), [hedging](hedging.md), [one hedger](one-hedger.md) |
| Changing data | [retries and corrections](idempotency.md), [replacing a long list](corrections.md), [backup and restore](backup.md) |
| The catalog | [starting a voter](catalog-gate.md), [load](catalog-load.md), [slow leaders](slow-leaders.md), [old disks](old-disks.md), [histories](histories.md), [restores and outages](restores-and-outages.md), [segment numbers](segment-numbers.md) |
| Interfaces | [loading](loading.md), [reading batches](csv-parsing.md), [unmatched names](unmatched-and-cluster-names.md), [running nodes](running-nodes.md) |
| Testing | [fault tests](fault-tests.md), [simulation](simulation.md), [the workload](workload.md) |
| The code | [the server's size](server-size.md) |
| Past figures | [the baseline](00-baseline.md), [going up in size](scale.md), [0.3.0](figures-0.3.0.md) |

Older entries use words that the code has since dropped:

| then | now |
|---|---|
| gate, floor | `RecoveryRules`, recovery bounds |
| doorman | `RaftMessageFilter` |
| witness, note | commit mark |
| hearing | `CommitMarkQuery` |
| reopening | beginning an era |
| roster | `Membership` |
| roll call, survey, rounds | `Broadcast`, `Observation`, `Reconciler` |
| ledger | `ManifestReader` |
