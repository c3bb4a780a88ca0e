# A few valid requests at once killed nodes

**Found by** an independent stress test, with 40M segments and default heaps. Four reverts of a wide prefix killed three shard nodes before they got their 413. Eight
plans with 64 selections each killed a gateway. Exact breakdowns killed a shard node in one run of three, and 250 deletions a gateway.

**Cause.** Memory was reserved only for what a request's body or a plan's samples took. Shard nodes reserved nothing.

| request | took, unreserved | now |
|---|---|---|
| revert | 8 bytes for each matching segment on each shard, before the limit was checked | It is refused from the gateway's own sizes if it can be, and asks for a million sizes at a time. A shard reads any pool in batches. |
| plan | a set of 5 MB for each selection with words and prefixes | The sets are joined as they are found, and those that are kept stay reserved. |
| breakdown, bill, race | 2 bytes for each household of the group, on eleven threads | It scans a million households at a time, and reserves that. |
| deletion, commit, rule, a team's batch of digests | several sets of 5 MB | They are reserved as the search by prefix grows. |

Going through [every allocation](../memory-accounting.md) found more of the kind. An erasure took several times its reservation, for the spellings of its digests. Each
look-up of an erased household copied the whole list of them. A load's measurement listed every shrunk segment by name. A query that another gateway passed on, and a copy of
the sizes for one that starts, reserved nothing.

**Cost.** Heavy questions on a full shard node take turns. A breakdown looks its lists up once for each million households. A change by prefix reads the catalog once more,
and can get 429 while many wide ones run.

**Tests.** `WideChangesTest`, `ManySelectionsTest`, `QueryMemoryTest`, `BoundedHeapTest` (the sizes of every segment, and breakdowns on every thread),
`QuerySchedulerTest.keptSetsStayReservedAndDoNotMakeTheLargestPlanTooLarge` and `ForwarderTest.aQueryOfAnotherGatewayHoldsItsMemoryUntilItIsAnswered`.
