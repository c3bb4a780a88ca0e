# Three nodes did not answer for 90 s after a voter's replacement

**Found by** one run of the fault harness on 0.7.0, whose command and logs were not kept. **It is still open,** and has no test, since it has never repeated.

**Tries.** An independent test made 90 changes of voters. Then, with `scripts/faults run --nodes 7 --households 300000 --minutes 0`:

| options | result |
|---|---|
| `--planners 2 --think-ms 300 --replace-voters 7 --late-raft 1 --seed 3` | Every promise was kept. |
| `--planners 4 --think-ms 200 --replace-voters 14 --seed 1` | All 14 replacements ended, the slowest in about a minute. A time limit put around the command then stopped it during its audit, so `PROGRESS` was broken and 2,623 answers were not judged. |

Neither had the other faults before the replacement, as the failed run did.

**A guess.** [A late notice of a checkpoint](late-raft-notice-takes-voters-back.md) could keep a follower from taking entries until the next election. Nothing shows that this was the cause.
