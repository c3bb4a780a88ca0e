# The release on 100 and 1,000 machines

## The questions

[The first runs of the one-loop planner](hundred-machines.md) kept every promise, but plans waited 82 s after every node had crashed. Two questions are left that one machine cannot answer.

1. **Does a crash of every node now cost under 30 s on one-core machines?** Local nodes borrow each other's idle cores and share a page cache, so their start says little about this.
   The test is the same 100 machines and 2B pairs, without the phases that have passed.
2. **Does the full-scale test pass with 200 groups, and how long is a round to 200 separate machines?** Local nodes hold 40 replicas each. They pause together, and their relays read their own disks, which no real relay does.
   The test is 1,000 machines with 2B deep pairs, once, and only if the first goes well.

## Neither was answered

Two runs on 100 machines failed by my own slips, and cost 33 core-hours.

1. **The build could not found a cluster.** Splitting a package had made a derived getter public, so it was written into every command, and no voter could read one. I had not started that build on one machine first.
2. **The nodes' folders were unpacked and never synced.** The cluster loaded 2B pairs at 9.8M a second. After the power cut, five minutes after the unpacking, only the gateways came back.
   The three other nodes whose logs I read could not read their `node.json`, and said so. The benchmark did not end, and kept no figures. Run `sync` after copying a node's folder.

The first question therefore stands, and so the 1,000 machines were not started.
