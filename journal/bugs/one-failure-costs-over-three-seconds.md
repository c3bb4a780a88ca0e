# One failure can cost more than 3 s

This bug is open.

**Found by** the fault harness, in seeds 1, 124 and 301 of [the check of 0.5.0](../fault-tests.md#the-check-of-050).

**How it showed.** With one node killed or paused, the longest waits were 5.7 s against a limit of 4.5, 12.4 s against 4.0, and 4.4 s against 3.7.

**Cause.** The records point to saturated cores, and to no timeout. In seeds 124 and 301 the slow call was one of the first, sent to JVMs that were still compiling; with no fault such plans took up to 10.5 s. In seed 1 the planners had collected at one gateway, whose queue grew while a new JVM started on the same cores.

**What was tried.** No fix. The hedging, polling and election code was read, and the stalls that were found there have their own entries. None of them matches these runs, which were not repeated for this entry.

**Test.** None. The wait depends on the machine's load, so no test fails for this reason deterministically. The harness's `SHORT_WAIT` verdict shows it.
