# Flat fan-out, a merge tree, and combining queries

## The problem

At production's size a round calls 200 groups, and one solver decodes and merges every reply.

## A merge tree

`Alternatives.fanOut` in commit `4fe5b01` splits each sketch of 100 plans among 200 groups, and times decoding and merging
them: all at once, or in 15 mergers of up to 14 groups and then at the root. Only the merging was built, with no network. The
data and conditions are those of [the standing sketch](standing-sketch.md).

| for a plan | wide | deep |
|---|---|---|
| flat: the solver's CPU | 6.7 ms | 9.0 ms |
| tree: the solver's CPU | 6.2 ms | 8.0 ms |
| tree: the mergers' CPU | 10.4 ms | 14.4 ms |
| flat: bytes to the solver | 1,599 kB | 1,679 kB |
| tree: bytes to the solver | 1,583 kB | 1,656 kB |

Groups hold different households, so merging shrinks nothing. What a tree would save is calls, and the bytes of requests.

A throwaway program timed calls on `NettyTransport`, from one caller to 50 peers over TLS on loopback, at a load average
of 75 on 32 cores.

| bytes each way | the caller's CPU | both ends |
|---|---|---|
| 100 | 42 µs | 189 µs |
| 8,000 | 46 µs | 174 µs |
| 64,000 | 101 µs | 348 µs |
| 1,000,000 | 1,459 µs | 4,820 µs |

The rest is calculated. A [production](../docs/production.md) plan makes about 490 calls and moves 16 MB, which is 34 ms
of the solver's 170. A tree would move most of that, and the groups' overshoot of their shares, to mergers. It would add a hop to each round, and a node
whose pause stalls 14 groups and needs hedging of its own.

## Combining concurrent queries

Not built. Putting eight queries' rounds in one call would save seven eighths of the fixed cost of a call: 18 ms of the
solver's 170, and 0.3 ms of a group's 30. Different questions share little other work. In return each round would wait for
the slowest of the eight, and a hedge would repeat them all. The work that all queries do have in common, the read of the
log and the round of growth, is already shared.

## Decision

Flat, and one call for each query. Shard CPU limits production's throughput, and neither design reduces it by more than
about 1%. Gateways hold nothing that cannot be recomputed, so more of them are the cheaper way to more solver CPU.
