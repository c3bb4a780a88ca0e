# Three nodes did not answer for 90 s after a voter's replacement

**Found by** one run of the fault harness on 0.7.0, whose command and logs were not kept. **It is still open,** and has no test, since it has never repeated.

**Tries.** An independent test made 90 changes of voters. Then, with `scripts/faults run --nodes 7 --households 300000 --minutes 0`:

| options | result |
|---|---|
| `--planners 2 --think-ms 300 --replace-voters 7 --late-raft 1 --seed 3` | Every promise was kept. |
| `--planners 4 --think-ms 200 --replace-voters 14 --seed 1` | All 14 replacements ended, the slowest in about a minute. A time limit put around the command then stopped it during its audit, so `PROGRESS` was broken and 2,623 answers were not judged. |
| The same again, whole, on six cores with a load of 140 to 200 | All 14 ended, in 18 to 222 s. Only `SHORT_WAIT` was broken: waits of 8.9 and 6.4 s in the first two, and 4.6 s for a timeout of 1 s. |
| `--planners 4 --think-ms 200 --minutes 8 --seed 2`, in a harness changed to end with three replacements with an old disk | Every promise was kept. The replacements took 21 to 29 s, after 21 to 26 other faults. |

Only the last had other faults before the replacement, as the failed run did.

**Starved cores can look like it.** In the third run, `up` said five times in a row, 15 s apart, that a restarted node did not answer yet. Nothing else was wrong with it.

**Another guess.** [A late notice of a checkpoint](late-raft-notice-takes-voters-back.md) could keep a follower from taking entries until the next election. Nothing shows that this was the cause.
