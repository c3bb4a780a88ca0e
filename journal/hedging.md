# Hedging

## The problem

A plan needs every shard group, so one paused replica stalls every plan. The usual cure is to ask a second replica after
a delay. But our requests cost from 0.1 ms to seconds, so no single delay works: a short one repeats exactly the
expensive requests, and a long one is paid again by every call that lands on the paused replica.

## What was tried

`HedgingStudy` (in the tests of `reach.rpc`) runs three one-core replicas whose work is a sleep: 90% of requests cost
1 ms, 9% cost 20 ms and 1% cost 250 ms. Two callers leave it mostly idle, and 60 saturate it. Each figure is one run of
20 s on a busy shared machine; between runs, rates moved by up to a third and tails by more. The fixed delays take the
replicas in turn and remember nothing. "Extra" is work done beyond what was asked for.

| callers | fault | fixed 10 ms | fixed 300 ms | `Hedger` |
|---|---|---|---|---|
| 2 | none | 184/s, 80% extra | 212/s, 0% | 342/s, 10% |
| 2 | one paused | 150/s, 21% | 18/s, 0% | 331/s, 8% |
| 2 | one 10× slower | 151/s, 38% | 71/s, 7% | 240/s, 7% |
| 60 | none | 332/s, 54% | 383/s, 21% | 522/s, 1% |
| 60 | one paused | 300/s, 15% | 257/s, 11% | 348/s, 1% |
| 60 | one 10× slower | 281/s, 29% | 247/s, 17% | 355/s, 2% |

Both fixed delays cost a saturated cluster about a third of its throughput, though part of the gap is the `Hedger`
choosing the least loaded replica. So we ask two separate questions.

**Is the peer silent?** A call that has waited 25 ms sends a ping, which the peer's I/O thread answers however busy its
workers are. If that goes unanswered for six usual round trips (80 to 400 ms), the peer is silent. The call moves on, no
budget is needed because no work is being doubled, and the peer gets only pings until it answers one in good time. With
one replica paused and two callers, the worst wait of the run was 270 ms, and a heavy request alone takes 250.

**Is it slow, or the request heavy?** From outside these look the same, so such hedges come out of a budget.

- The first budget was 2% of calls. That hedged every heavy request, since they are 1% of calls and half of the work:
  33% extra work with two callers and no fault.
- Counting the budget in time instead (a twentieth of all waiting) brought that to 11%. It has a price: with one replica
  10× slower, two callers fell from 334/s to 227/s.

**Which replica?** Fewest outstanding calls was the first rule. Saturated, it gave a replica that was 10× slower as long a
queue as the others, and the worst wait was 6.1 s. Weighting each outstanding call by its age brought that to 2.1 s.

## Still weak

In that last case the fixed 10 ms delay has the better tail: p99 0.6 s and worst 0.7 s, against our 1.1 s and 2.1 s, at
80% of our throughput. We kept the throughput, because saturation is when the p99 of a plan is decided.

## Found by tests

- A test counted only `silent` hedges for a paused replica, and saw none. The `slow` hedge fires at 100 ms and silence is
  declared at 105 ms, so the first call leaves by the other door. The ping is still out, so later calls avoid the peer.
- In the transport, one byte budget served all messages, so a message of the largest size never fitted while a ping was
  held. Small messages now have their own.
- A node of another cluster was closed before our greeting had left, so it could report only "the connection closed".
  The refusing side now waits 100 ms.

## A paused gateway, seen from the client

A client asked another gateway only after three usual waits, so at a usual wait of 1.05 s a pause cost 4.2 s. A lower factor
would double the load of a cluster that is slow for everyone. But a client with many calls in flight knows more than any one
of them does: a gateway that ends none of eight in a usual wait, while another answers, has stopped.

Measured with 80 threads on two stub gateways that answer in 0.7 to 1.4 s:

| longest wait | before | after |
|---|---|---|
| One gateway paused, two runs | 4.8, 4.9 s | 3.4, 3.8 s |
| Both paused for 2.5 s | 3.9 s, with 71 extra calls | 3.8 s, with 65 |

A planner with a client of its own gains nothing.

## Hubs multiply hedges

Straight after a load on 100 machines, the shard nodes' query code was still interpreted. Two trios that were both replicas and [hubs](fan-out.md#hubs) stayed at 100%
for 25 s, and plans waited up to 25 s on wide data and 31 s on deep. An overloaded node answers pings late, so it counted as silent, and a silent
hedge needs no budget. All three hubs then did every round, each hedged its own calls, and 70% of those were cancelled. The compiler got under a tenth of the
core, so the nodes stayed slow.

- A peer that answered its last ping late is still avoided, but a call that is under way there gets twice that ping's time.
- If the next replica is silent too, the hedge waits a second.
- A call has a weight. One to a hub gets four times as long before it is slow or stuck, and a bulk count ten times.

The next cluster had no such storm, but its hubs were also spares, so I cannot say how much is due to which.

## Two cures for the slowest of a round, neither kept

On 100 machines a call to a group took 22 ms and a round of 60 took 137, so I expected much from the tail. Both of these are in `e9c8b3c`.

- **Early hedges.** One request goes to many groups, so once two thirds have answered, a late call is a straggler and not a heavy request. It was hedged after as long
  again, for one call in twelve at most.
- **Weighted lots.** Among idle replicas, the odds fell with the square of each one's recent delay.

They were switched on one warm cluster of 234 machines, with 36 groups and 80 planners, for 20 s each and in this order.

| | plans/s | median, ms | p99, ms |
|---|---|---|---|
| neither | 200 | 377 | 729 |
| both | 193 | 392 | 774 |
| lots alone | 205 | 365 | 783 |
| early hedges alone | 201 | 376 | 803 |
| neither | 211 | 361 | 694 |
| both | 210 | 365 | 688 |

An earlier trial, limited by its gateways, also showed no difference. Most of the 137 ms had been the queue at overloaded hubs, which spares removed. Lowering the priority of
merges changed nothing either. A round here had 36 groups, so the tail of 200 was not tried.

## No floor

A call was slow at twice the 95th percentile, but never before 100 ms. A whole round now takes about 35 ms under full load, so the floor is gone. The first look at a call is still after 25 ms.
The budget and the test of load are unchanged, so equally busy replicas get no more work than they could before. The gain beside a slowed node was not measured.
