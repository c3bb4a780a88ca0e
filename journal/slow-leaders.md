# Slow leaders

Raft replaces a leader that is silent, but not one that is slow. On 25 one-core machines, 0.3.0 kept a leader whose disk did 20 operations a second, whose
packets were 300 ms late, or that the gateways could not reach. The median plan went from 0.4 s to between 1.4 and 1.7 s, and `status` blamed nobody.
[The catalog](../docs/catalog.md#slow-voters) has today's rule.

## What to measure

| option | outcome |
|---|---|
| A limit on the leader's commit time | Not built. On a cluster that is slow or loaded throughout, every leader would fail it in turn. |
| The leader's commit time beside the followers' time to append | Not built. They are not the same work, so a busy leader always loses. It also misses the gateways. |
| Every voter runs the same probes, and they compare | Chosen. It costs each voter one sync and up to 16 small calls a second. |

The lead's own work can still make a one-core leader's probes slow. Its successor is then slow from its first seconds, which a fault of one machine is not.
So a successor must be quick for 30 s before it may hand over again, or else wait five minutes. In `HandoverPolicyTest`, slowness that follows the lead moves it 12 times an hour.

## How to hand over

| option | outcome |
|---|---|
| Ratis's transfer to a named voter | Not built. It skips the pre-vote. A restarted voter's [bounds](catalog-gate.md) rely on the pre-vote keeping every candidate within one term of a majority. |
| Step down, while slow voters abstain for a few seconds | Chosen. It costs an election, and changes nothing that safety rests on. |

The first version stayed in office unless the leader itself heard a majority of the other voters. A leader that was cut off from two gateways that vote heard only
two, and handed over only once the cut had healed. The harness missed that, since it asked after healing. Now another voter's count decides, and the harness asks during the fault.

At first, slow voters abstained in every election. A run at a load of 120 then **broke `SHORT_WAIT`** with a paused leader: the election took 2.2 s, and a plan 7.8 s,
on cold JVMs whose plans already took 3 s. The logs do not show whether anyone abstained. It could have cost up to 2 s, so voters now abstain only in a handover. That run's
other faults (`kill_leader`, `full_disk`, `damaged_files`, `slow_leader_link`, `gateway_partition`) kept every promise.

The next run, on 12 cores at a load of 55 to 120, had a paused leader (longest call 1.0 s) and three handovers, each 5 to 6 s into its fault (1.8 to 3.2 s). Its first fault, `kill_leader`,
**broke `SHORT_WAIT`** with a plan of 4.7 s. That plan began over 4 s after the new leader took office, while reads of the catalog took 0.5 s, and one just before the fault had taken 3.7 s.
So it points to cold JVMs on starved cores, and not to the election.

## Runs

Eight nodes and the harness shared 8 cores of a machine whose load was 60 to 110, with 8 planners. Each fault lasted 15 s.

| fault | handed over after | longest call, s | refusals |
|---|---|---|---|
| `slow_leader_link`, twice | about 4 s, timed once | 4.7, 2.4 | 0 |
| `leader_cut_from_gateways`, first version | only after the fault | 3.0 | 0 |
| `leader_cut_from_gateways`, twice | about 6 s, timed once | 2.8, 2.8 | 0 |
| `slow_leader_disk` | about 5 s | not apart from its restarts | |
| `slow_link` on a follower | stayed | 3.3 | 0 |
| `slow_everywhere` | stayed | 3.4 | 0 |
| `gateway_partition` | | 6.1, and then 0.06 | all, as 503 |

Both runs broke `DURABILITY`, by my mistake: with `--long-tail` and only 100,000 households, some of the tail's segments get no pair, and the audit expects
all of them. None of the segments that were called unknown was in any acknowledged batch.

The gain in the median plan has not been measured on separate machines.

## A paused voter

In one fault run the lead moved several times while a node was paused. Reading the rule found two ways in which a pause could move it, and `HandoverPolicyTest` shows both.

- While a gateway that votes is paused, every other voter's mean trip to the gateways is long. On waking, it answered with its figures from before the pause, and the leader looked slow beside those. A voter now
  gives no figures until it has four samples without a gap.
- A leader was held down only while it heard the voter that had handed over. Each voter now remembers the handover.

Neither is shown to be that run's cause, and the first acts only as the pause ends. A likelier one remains. With one of three voters paused, a stall of 600 ms in either of the others makes the leader step down
for want of a majority, and that machine was overloaded. The timeout was left alone, since it also bounds what a leader that cannot hear costs.

## The small side of a partition

A gateway could refuse whenever it has not heard from the leader for 5 s. That would also refuse during a long election, and behind a follower that relays
for it. So it first tries a read, and then calls every voter. Only if most are silent does it stop waiting.
