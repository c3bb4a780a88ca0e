# Late queues, idle cores and the last trims of the solver

## The problem

On 32 cores the p99 wait is about 1.0 s, and [the goal is 0.5](figures-0.9.0.md). Five cores idle while planners queue. The slowest hundredth also queue for 530 ms against the mean's 320, in spite of their [head starts](dear-plans-first.md).
**Nothing here moved that p99.** One trim shortened the dearest plans' solving, and is kept.

## The idle cores

| suspect | finding |
|---|---|
| A plan holds a place while it waits for the sizes | It does not. It asks for one afterwards, and keeps its order of arrival. |
| A queued plan could use a snapshot that the sizes already have | It does: it takes their newest when it starts. One older than its arrival could lack an acknowledged batch. |
| Uneven gateways | The client keeps as many calls at each. Lending places to a late one left as many cores idle; see below. |
| A few cores are kept unused | No. In six runs every one of the 32 was idle for 12% to 28% of the time, and most for 15% to 20%. |
| The kernel | Still the best guess, and not proved. Seven nodes that were held to eight cores left only 2% of those idle. |

The kernel of those 32 cores was started with `sched_vcpu_pack=15`. I do not know what that does, and did not change it. So the idle share may be this virtual machine's, and a run on bare metal would tell.

## Places that follow lateness

Queues of one length move at different speeds by chance. So a gateway compared its next plan's age with the usual one, and took more places while that plan was late.

A model chose the rule. It replayed 4,039 traced plans through three gateways that share their cores, with ticks, pauses and slow spells. These are means of 32 shuffles.

| in the model | plans a second | p99, ms |
|---|---|---|
| five places | 131 | 917 |
| four; eight | 128; 138 | 906; 950 |
| three to eight, by lateness | 129 | 869 |
| five to eight | 131 | 883 |
| five, with head starts by the very pool and target | 130 | 912 |
| five, with head starts of the mean and two deviations | 131 | 918 |
| three to eight, with each plan's true time known | 129 | 790 |

So the best of these orders, which needs an oracle, is worth a seventh, and those that can be built a twentieth. The clusters did not show even that.

- **Fewer places for an early queue too** (`8280839b`) was switched every 6 s on seven nodes and eight cores. The p99 was 1,206 ms against 1,181, with 7% fewer plans.
- **Only more places** (`a859cb67`) had a like run, which stalls of up to 11 s spoiled. They came with and without it on a busy machine, and were not explained.

The second then ran on 32 quiet cores, together with the trim below. The set-up is [the usual one](figures-0.9.0.md), with the new seed 41873 and no comparison with greedy. The builds ran alternately, with no refusal or broken promise.

| | `a8670686` | with both |
|---|---|---|
| core-seconds that the host held back | 105, 8, 3 | 49, 5, 1 |
| p99 wait, ms | 1,046, 1,022, 1,120 | 1,075, 1,138, 963 |
| plans a second | 126, 130, 124 | 117, 128, 142 |
| the slowest hundredth: in the queue, ms | 536, 589, 614 | 493, 659, 495 |
| the same, solving | 216, 219, 211 | 284, 193, 229 |
| idle cores | 5.8, 5.3, 5.1 | 5.5, 5.2, 5.3 |

That is no gain, so it was taken out. The slowest hundredth include cheap classes such as `narrow-prefix`. So much of the tail is probably spells in which all gateways are slow, which no order helps.

## The solver

The replies of 800 standard plans on 200M wide pairs and 50M live changes were [replayed](solver-on-live-data.md#how-it-was-measured) against each build in turns, on a busy EPYC. No build changed an answer.

| ms a plan | mean | slowest hundredth |
|---|---|---|
| before, twice | 21.2, 21.4 | 158, 161 |
| Greedy's covered households as bits (`815adfbd`) | 21.4 | 158 |
| A swap is tried without taking the column out (`c460ca47`) | 21.3 | 159 |
| **The test for copies overlaps its cache misses,** twice | 20.8, 21.2 | 132, 136 |
| that, and greedy tests four households at a time (`ab847a35`) | 21.7 | 152 |
| that, and greedy fetches its next columns first (`d945d292`) | 21.4 | 137 |
| that, and regrowth fetches a pick's rows first (`a1c86165`) | 21.1 | 144 |
| that, and thinning looks up crowding once a sweep (`bdb56948`) | 21.4 | 143 |

The test for copies now keeps each list's length beside its entries, fetches all of a prefix's lists before it follows any, and has no branch in its counts.

The profile is flat. Greedy's filter takes 11%, or 16% in the dearest plans, and no other loop over 5%. A loop that only reads the same marks takes 0.8 ns a pair, against the filter's 1.0 to 1.8.
The full optimising compiler gave 21.5 ms for 21.8, so [the light one](plan-cost.md) costs nothing once warm.

No warm plan here solves for 200 ms. So the second of solving on [one-core gateways](a-test-for-every-size.md#the-run-on-500-machines) is probably slower cores, shared with other plans and with compilers. That was not profiled.

## The gateway's collector

Large arrays start a marking cycle at nearly every pause, and each makes all compiled code pass a barrier again, which is 2% of a gateway's profile. Two gateways ran side by side for 165 s.

| regions | pauses | in all, s | marking cycles | solver, ms a plan |
|---|---|---|---|---|
| 1 MB, the default | 206 | 3.8 | 202 | 20.9 |
| 16 MB | 121 | 1.9 | 0 | 21.0 |

That is about 1% of a gateway's time. It was not adopted, since an array of just over 8 MB would then take 16, and no test of the memory limit was run with it.
