# Retries and corrections

## The problem

While pairs only grew, a batch could be applied twice without harm, and three places relied on that. The client hedged batches across gateways and
sent them again after a 503. A gateway whose block was too old to commit wrote it again, although the first might have been committed. And the
gateway and the loader both let later rows overtake earlier ones. With removals each of these is a wrong answer: a second copy of an *add* brings
back a pair that was removed in between.

## Where a key is checked

| option | result |
|---|---|
| The gateway looks the key up before it writes | Two hedged copies both find nothing, and both commit. |
| The catalog commits the block, and marks the repeated batches in it | Every reader of a block needs those marks, and a block no longer means what its bytes say. |
| **The catalog rejects the whole block, and the gateway writes the other batches again** | A replay costs its neighbours one more commit. The stores never hear of keys. |

Only the last was built. With the check taken out of the catalog, the simulation finds a key that takes effect twice on its first seed, which
`CorrectionsTest` keeps as a planted bug.

A rejected block stays rejected, since a late repeat of its commit would otherwise apply the neighbours twice once the key had expired. Only that one
fact is kept: a repeat judges the requests afresh. A block's fate is now remembered for two commit windows, so "write it again" is said only of a block that
was certainly never committed. After two windows the answer is 503.

A key holds only a snapshot, and no stored answer. Every answer follows from the request and that snapshot: a load's number is the snapshot that opened
it, and an erasure's is its own.

## What keys cost

One thread's CPU, on a busy AMD EPYC:

| keys | when | heap | checkpoint | writing it | reading it |
|---|---|---|---|---|---|
| 150,000 | an hour of the benchmark's 40 batches a second | 11 MB | 4 MB | 41 to 70 ms | 52 to 59 ms |
| 2,000,000 | the most, reached at 550 a second | 150 MB | 52 MB | 0.53 to 0.56 s | 0.37 to 0.62 s |

Judging and adding a key takes under 1 µs. At first a voter applied nothing while it wrote the table, so a full one paused it for half a second in every 20,000 Raft entries.
Now it only copies an array of the keys, and encodes them while commands go on. The pause is 6 to 18 ms, and the heap is the same. Flat arrays, the first
idea, proved unnecessary. Measuring this showed a second pause, of 180 ms as the hash table grew past 1.5M keys. With 64 tables the longest is 10 ms.

## Blocks

A block whose shared part is empty is still written as version 1. Its parts then decide its bytes, so repair needs no record of which release wrote it.
The shared part is joined to a group's slice only at the last hop. Joined at the holder, a list of 500,000 segments would be sent once for each
group of a band.

## Order in the loader

With `--op-column`, one thread reads, and each household's rows go through one of several serial lanes. One serial stream would keep the order
too, but with a single batch in flight. `--remove` needs no lanes, as removals commute.

## The size of a commit

The gateway must know a load's segments in order to bound its commit, and the batches went to any gateways. Summing sizes batch by batch would count a
segment once for each batch that names it. So the manifest keeps each open load's segments as a bitmap, which is why a load has at most 500,000.
The limit of 4,000,000 pairs a group aims at one second. It was chosen from the waits of a count sent just after a commit, for a segment of 1.5M households in
one group, which is a group's share of production's largest. One node held nothing else, all in memory, on a machine with three times more work than cores.
An idle count took 0.02 to 0.04 s. A store that must read its disk will take longer.

| change | pairs changed | wait |
|---|---|---|
| the first load | 1.5M | 0.71 s |
| every household replaced, three times | 3M | 0.84, 0.55, 0.34 s |
| a tenth replaced, twice | 300,000 | 0.08 s |
| deleted | 1.5M | 0.16 s |

A producer's token cannot read sizes, so `load --replace` cannot plan its split ahead. It sends, asks whether each load fits, and sends again only what
does not. A daily refresh of about the same size needs no second try.

## Purging the log

Truncation does not prove that the log is rid of a household. A hedged write leaves an orphan on a fourth node, and a paused gateway can deliver a block
at any time. Log nodes therefore report the birth time of their oldest file, and refuse blocks that are too old to commit. This makes a purge wait at least
for the commit window, one minute, and needs no look inside a block.

That promise was first kept only in memory, and repairs were exempt from it. `OldBlocksTest` brings a block back both ways. Saving the promise on the disk
would not cover an emptied disk, nor tell a needed repair from a stale one. So a node reads the catalog instead: once before its first write, and before each round of repairs.

## Removals in the benchmark

Live batches race, and the check knows only which of them a snapshot holds. So no pair is both added and removed: a tenth of the households only lose
pairs. The first rule for sparing small segments, which questions may name, went by their slots. That was wrong, since slots can be empty, and the feed now looks for a
household that stays. Making a live row costs 305 to 393 ns with removals, and 191 to 211 ns without.
