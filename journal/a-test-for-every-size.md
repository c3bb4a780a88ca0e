# One test for every size

## The questions

These were written before any machine was started. One machine cannot answer them, because its nodes borrow each other's idle cores, pause together, and share a page cache and a loopback network.

1. **Does the kit run on fresh machines?** Local nodes serve plain HTTP, and never lose unsynced writes. Nine machines and a little data are enough.
2. **Where does a plan's time go on one-core machines, and which machines does it wait for?** The test is 100 machines, with the data and rates of the test on 1,000.
3. **Does a single fault of any role cause a refusal or a long wait there, and what does a power cut of every node cost?** The same run.
4. **Do the harness's promises hold there?** It has met this planner only on one machine.

This one was added after the first run on 100 machines, and before its own.

5. **Does anything fail only with 200 groups?** The 100 have 18, so no round goes through a hub. Three cores cannot start 600 replicas under load, and there a gateway has no core of its own to measure.
   The test is 63 machines with 200 groups, a tenth of the data, and a sixth of the gateways, planners and changes. Each gateway then has the fan-out and the planners that it has among 1,000.
