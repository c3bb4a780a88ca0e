# The release on 100 and 1,000 machines

## The questions

[The first runs of the one-loop planner](hundred-machines.md) kept every promise, but plans waited 82 s after every node had crashed. Two questions are left that one machine cannot answer.

1. **Does a crash of every node now cost under 30 s on one-core machines?** Local nodes borrow each other's idle cores and share a page cache, so their start says little about this.
   The test is the same 100 machines and 2B pairs, without the phases that have passed.
2. **Does the full-scale test pass with 200 groups, and how long is a round to 200 separate machines?** Local nodes hold 40 replicas each. They pause together, and their relays read their own disks, which no real relay does.
   The test is 1,000 machines with 2B deep pairs, once, and only if the first goes well.
