# Days from a column, and Delta's change feed

## Days

A batch has one day, and 0.8.0's gateways take no other. So the loader fills a batch for each day. With an op column, a pair's add and removal may then be in different batches.

| option | verdict |
|---|---|
| End the batch whenever the day changes | Right, but unsorted rows would make a batch each. |
| A day on each row | It needs a new format for batches and blocks. |
| Send a lane's batches by rising day | Chosen. Adds commute, since the later day wins, and a removal has no day, so it joins the last batch with its pair. Only an add that is older than a waiting removal's batch ends the lane's batches early. |

On three nodes and a loader that share three cores, 5M rows of 60 shuffled days took 25 s, and 11 s without the column. That run spent 11 s more than a plain one in parsing times, with named groups. Fixed places cut that to 5 s.
Sending one lane's batches after another's took 19 s for 1M changes of 40 days, and 10 s once the lanes took turns. These are single runs.

## Delta

The first idea was to pass over a preimage if the next row is the same pair's postimage, and else to remove it. That loses a pair when one commit swaps two, or deletes a row after inserting its twin: a commit's rows have no order.

| option | verdict |
|---|---|
| Add up each pair's signs | Needs no order, but memory for every pair, and an update would not renew a day. |
| Read twice, first for the removals | Needs no order, but a copy of a pipe, and memory for every removal. |
| Hold a commit, and send its removals first | Chosen. It streams, and refuses commits that are out of order. A commit that is too long to hold leaves hashes of its adds, and a later removal of one is refused. |

Without `_commit_version`, a swap cannot be told from two commits, and the last row wins.

The feeds in the tests are written after Delta's documented columns. [A later trial](bugs/commit-versions-refuse-or-hold-rows.md) loaded real ones. The Kafka example's new options ran only against the stand-in for Kafka's library.
