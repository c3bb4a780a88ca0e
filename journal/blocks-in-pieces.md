# Blocks in pieces

## The problem

[Regrouping](regrouping.md) left blocks in the founding set's slices, and had log nodes cut them again. That [cost the feed times the replicas that catch up](bugs/regrouped-blocks-are-cut-for-every-reader.md): six log nodes could cut about 170 MB a second, and 210 new replicas each wanted 13.

## Options

These were weighed on paper. Only the last was built.

| option | against |
|---|---|
| Cut only the slices that overlap the reader's group | From 10 to 70 groups each replica still decodes a tenth of the log, so 21 times the feed in all. Its bytes would also differ from those that 0.9.0 gives the group's other replicas. |
| Keep each cut on the holder's disk | Three cuts of every block for the cluster's life, and twice the disk while a regrouping holds the whole log. |
| Write the newest set's slices | The serving replicas would depend on the cutter throughout the build, and a domain's return during it would stop them as before. |
| Write both sets' slices | Twice the bytes, just when the log cannot be truncated. |
| **Slice wherever a group of any present set begins** | A header that names the shardings. A coarse set's replicas get more and smaller records until the other set is dropped. |

## The choice

Groups are ranges of shards, and slices join by putting their bytes together. So with at most 79 pieces for 10 and 70 groups, either set's slice is a range of the file. Once the old set is dropped, the pieces are the new groups, and the cluster writes what one that was founded so would. A cluster that was never regrouped writes the same bytes as before.

Batches are sliced so as they are read. Erasures, reverts, restores and details are rare, and still come in the founding slices, so `BlockWriter` cuts those once. A writer with an old view does no harm, since the cutter remains for any block that lacks a set.

A block in pieces cannot be rebuilt from one set's slices, so a repair now copies the file.

## What is still cut for each reader

- Everything below level 10, so during the roll from 0.9.0.
- Details, for the set that does not serve. They divide by segment and not by shard.
- The blocks since the start of a load that was open when the regrouping was asked for.

Those readers of a set that is being built have two threads at their log node, and two at a holder.

## Not done

A replica that is far behind still has its whole band fetched, as in a founded cluster. Fetching only its own group would divide those bytes by the band's width. Spools still have a part for each founding group.
