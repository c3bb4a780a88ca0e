# The fault runs of 0.9.0

## The standard runs

Each was `scripts/faults run --minutes 30 --planners 80`, once, on 10 cores of its own. Other work kept the 32-core machine's load at 50 to 140. No answer was left unjudged.

| commit | seed | faults | answers judged | worst error; quality | outcome |
|---|---|---|---|---|---|
| `5f6e9f71` | 1 | 64 | 197,249 | 0.87%; 98.6% | Passed. |
| `c6da0ad1` | 124 | 67 | 238,583 | 0.69%; 98.6% | Passed. |
| `f440bef1` | 301 | 65 | 222,886 | 0.83%; 98.8% | **`SHORT_WAIT` once,** 5.08 s against 4.31. Every other promise was kept. |

**The long wait** was a plan that began 0.6 s after the cluster had recovered from a power loss, at a gateway that had listened for 13 s. A shard node was killed 1.4 s later. The ten cores were 99% busy throughout.
Plans that began in the two seconds before that one took up to 5.9 s, and none that began in the 11 s after the kill took over 4.3. After the run's last power loss, such plans took up to 6.3 s.
So the cause is cold JVMs on saturated cores, which [stays open](bugs/one-failure-costs-over-three-seconds.md). We had no fix, and did not run the seed again. Seeds 1 and 124 were before regrouping and sign-on.

### On the release's code

After [the work on starts](cold-jvms.md), all three seeds ran once more, side by side, on `c3cfeaaf` with its ahead-of-time cache. Each had 10 cores of its own, and this time the machine ran little else, so the pass of seed 301 does not show which of the two mattered.

| seed | faults | answers judged | worst error; quality | outcome |
|---|---|---|---|---|
| 1 | 72 | 233,988 | 0.95%; 98.7% | Passed. |
| 124 | 72 | 231,539 | 0.69%; 98.6% | Passed. |
| 301 | 70 | 226,235 | 0.68%; 98.7% | Passed. |

## Spools and witnesses

`lost_spools` had once broken `PROGRESS` with seed 7103, when `up` passed 4 minutes at a load of 150 to 320. Its record and options were not kept. In two of three turns it had met no spool, and that had two causes:

- A spool is due 20 s after a node stops, and the harness moves a dead node's groups after 20 s too. In the one quiet turn below, the spool came 1.5 s before the move.
- The harness changes tokens all the time, and [each change refused the spool](bugs/tokens-hold-up-spools.md) that was being written.

Now the replica falls 12 s behind before its node dies, a copy of the spool is damaged, and a turn with no spool fails. `lost_witnesses` and `--open-loads` are new.
"All" below means every kind of change, with reverts and expiry.

| commit | run | cores | outcome |
|---|---|---|---|
| before `c6da0ad1`, with its faults | seed 7103, `lost_spools` and `lost_witnesses` | 3, shared | Passed. The cluster was whole after 148 and 125 s. |
| `5f6e9f71` | seed 7103, the old `lost_spools`, all | 10 | **Ended in its second turn, with `PROGRESS` and `SHORT_WAIT` broken.** Other work had left the machine 322 MB of memory, and every process stood still for 24 s, a shell loop among them. The first turn was whole after 38 s. |
| before `379fe3db`, with its open loads | seed 7104, both faults, all | 3, shared | **`PROGRESS` broken: no spool,** for the tokens' sake. `lost_witnesses` took 216 s. The early end also left two rules of expiry out of the record, which broke `HISTORY`. |
| `0db44e6a` | seed 7103, `lost_spools`, all, open loads, 8 planners | 4 | Passed. Both turns met a spool, and were whole after 76 and 90 s. |
| `0db44e6a` | seed 7105, both faults and the two of domains, all, open loads, 8 planners | 6 | **`PROGRESS` broken in its first fault, `lose_slow_domain`:** the batch of 100,000 pairs did not cross 1 Mbit/s in two minutes. The early end broke `HISTORY` too, and left 1,907 answers unjudged. The changes share that link and may fill it, which was not measured. |
| `0db44e6a` | seed 7105, `lose_slow_domain` alone, 8 planners, as a control | 10 | Passed, but narrowly: two batches timed out after 30 s, and the fault took 117 s. |

On the shared cores a node needed 25 to 40 s to log its first line, and a fault took several times as long as on quiet ones. So starvation alone comes near the 4 minutes. We found no other cause, but cannot show that it was the first failure's.

The simulation now loses a domain during hedging and then spools, on thin links, beside erasures, sweeps, reverts and an open load. It passed seeds 0 to 2 and 100 to 105.
Its first run failed in the check of purges, which took a fake store's count of snapshots for their numbers, and had never met a skip. Witnesses are only in the harness and in `RecoveryRulesTest`, since the simulation's Raft is a stand-in.

## Were the changed tests as strict?

| what | finding |
|---|---|
| `ExpiryWorkload` | Yes. It confirms a date only after its own step of three days, and only the true one. |
| `TicksTest` | No. It measured better, but had dropped the check that a middling tick waits longer than none. That is back, and passes. |
| `BlockLogTest` | It commits more blocks than before, but spools them itself. `SpoolingTest` has the decision to spool. The bound of blocks still holds at level 8, and for a group with no copy. |
| `RecoveryRulesTest` | Yes. The expected failure keeps its body under a narrower name. |
| `ReplicaCopierTest` | Stricter: half of a copy must be kept, not an eighth. |
| The guarantees | Two are weaker, and say so. Ingest needs log nodes in two failure domains. With three voters, plans may be refused while two of four nodes are down. |

That reading also found [a loss with three voters](bugs/two-voters-miss-an-added-node.md), which is fixed.
