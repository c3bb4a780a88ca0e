# Saved sizes for old pins

## The problem

The benchmark's pinned repeats took 5 to 14 s, a minute after their snapshots. A pinned plan on a large pool needs every segment's size as it was, so every group summed all its changes since.
That grows with the pin's age: an hour of 2M changes a second is 7 billion records.

## Options

| option | verdict |
|---|---|
| Count the sizes afresh at the pin | No better. A store has only its newest sizes, and takes the same changes back out of them. The branch that did this was deleted: it assumed that snapshots are numbered from 0. |
| Keep the stream's steps at the gateway | About 18 GB an hour (calculated). Not built. |
| Keep packed tables in the heap | With 40M segments only three fit (calculated). Not built. |
| **Save packed tables in scratch files** | The groups sum at most four changes a segment, whatever the pin's age. No stored format changes, since the files do not outlast the process. |

## What it gained

One node on shared cores had 20M wide pairs, and took 400,000 changes a second for 80 s. The builds ran in turn.

| | before | after |
|---|---|---|
| the longest of 64 pinned repeats, s | 3.3, 2.9, 2.3 | 5.6, 2.3, 1.9 |

**So no gain was shown at that age.** The bound on the sums is shown by a test that counts, and not by a time. No pin an hour old was tried.

I had guessed that the sums were most of the wait. With the change, 1M changes a second for 65 s still gave a longest repeat of 11.5 s. These were the shards' query threads in its last 22 s, with one other planner.

| part | samples of 733 |
|---|---|
| degrees as they were, for the census | 187 |
| lists and rows | 200 |
| sizes and degrees as they were, for batches, costs and small pools | 151 |
| sums for the size table | 26 |

## What is left

Each of the first three searches every later generation's runs, so it still grows with the pin's age. The census reads more degrees than it needs for a mean, and a batch needs only a bound on a size.
