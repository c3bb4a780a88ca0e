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

100,000 entries take 11 MB of a checkpoint: 10 ms to capture, 50 to write and 40 to read. A page that finds nothing held the catalog for 100 ms, and now for 14, unless an operator asks by prefix alone.
