# The history of changes

Nobody could learn who had deleted a provider, when a feed had stopped, or which snapshot was last night's. The only trace was a line in one gateway's log.

## Where it lives

| option | outcome |
|---|---|
| Gather the gateways' logs | A gateway can die between a commit and its line, and a retry at another would be counted twice. |
| A second command after each change | The same, and a second commit for every batch. |
| Derive it from the blocks | They are truncated within seconds, and the catalog never reads them. |
| **A table in the manifest, filled by the change's own commit** | Chosen. The catalog already decides there, exactly once, whether a request takes effect. |

The catalog words what it can see for itself: settings, tokens, voters, erasures and sweeps. A gateway adds a summary only for what it cannot, which is the prefixes and sizes of changes to pairs. A setting that leaves everything as it was gets no entry.
Entries are kept as bytes, so a checkpoint only copies them.

## Whose clock

A gateway's would date the request and not its commit, which can be 30 s later, and a dozen clocks would disagree about the order. The catalog's own time is not a wall clock. So the leader puts its wall clock ahead of each group of commands, as it already did for tokens that expire.

Entries cannot say which snapshot was the newest at a time, since batches are summed by the minute, and a revert that is a minute early drops good data. So a second list has the times of the snapshots that can be pinned.
Past 20,000 it drops those whose neighbours are closest, so a snapshot that stood for long always stays.

## Prefixes

A filter by prefix must never hide a change. So each entry has up to eight prefixes that cover all its segments: the IDs, then their parts through the first slash, then what they have in common. A batch from many providers thus matches every filter.

## What it costs

On one node, with the rows of eight providers in random order, matching each row against the prefixes took 5.9% of the profile's Java samples. A cache by a hash of the first bytes went only from 55 to 40 ns a row.
Comparing two words with every prefix, without a branch, takes 29 ns and 2.2%. Three copies should halve that share, since three quarters of the samples are outside the parser. The catalog's part is 0.4%.

That came to 2.6%, so a hash now picks the one prefix to compare. These are nanoseconds of CPU a row, for the matching alone, in three alternating runs.

| providers, in random order | every prefix | by a hash of the shortest's length | by a hash through the first slash |
|---|---|---|---|
| eight | 22 to 27 | 9 to 13 | 10 to 13, beside 13 to 18 |
| eight, of which seven begin alike and one is short | 20 to 22 | 21 to 26, as it then tries them all | 11 to 13, beside 16 to 25 |
| one, or over eight | 6 to 8 | 6 to 9 | 9 to 14, beside 4 to 7 |

The first hash was kept, since it costs the usual batch of one provider next to nothing. By those ratios history takes about 1.4% with one copy, and still 2.6% in the second row. A whole node was not profiled again.

100,000 entries take 11 MB of a checkpoint: 10 ms to capture, 50 to write and 40 to read. A page that finds nothing held the catalog for 100 ms, and now for 14, unless an operator asks by prefix alone.
