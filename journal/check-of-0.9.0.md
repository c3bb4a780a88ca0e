# The independent check of 0.9.0

Someone who wrote none of the code listed what the brief and the manual promise, recorded clients' calls while nodes failed, and held each record against a model with its own bitmaps, days and greedy. It shares no code with the product or the fault harness, and is not in this repository.

## The promises that are new

| feature | what was checked |
|---|---|
| Regrouping | No answer changes, and pins last across it. It ends with the groups that were asked for, whatever stops, and the old ones do not come back. |
| History | Each change has one entry, with its token, snapshot and covering prefixes. Batches sum up exactly. A token sees only its own. A time gives the snapshot that was newest then. |
| Segments like a seed | Overlaps, indexes, order and matches are true. Picks come from that pool, and reach 95% of greedy's in it. `total_reach` is true. |
| Curves and goals | A curve is on one snapshot, and each point is a right plan within its budget. A goal is reached exactly, with no spare last pick. |
| Sign-on and roles | A grant works at once and ends within a second. Bad JWTs get 401, and good ones work while the issuer is down. `eraser` and `backup` may do nothing else. |
| Days | A column's days and removals apply row by row. A date that jumps expires nothing until it is confirmed, also after the leader restarts. |
| Spools | Nothing is lost if a replica is away until its log is spooled, and two other nodes then lose their replicas. |
| Erasures in the place | A restore of any backup keeps out those that were answered as saved. None is answered so while the place is away. |
| Three voters | One restarts while another is down. A node that is added under a partition loses nothing, though a voter then returns on an old image. |

## The runs

Each began with 1.5M pairs. The faults were kills, pauses, cuts, power losses, old, empty and damaged disks, wrong clocks, drains, added nodes, and the scenes above. The cores were shared with other work.

| commit | voters, and seed | seconds of faults | calls | changes | regroupings | result |
|---|---|---|---|---|---|---|
| `83ff8b26` | five of 7 nodes, 2 | 300 | 12,395 | 1,886 | 6 | No promise broke. It is marked as failed, since the recorder misread the JSON of seven goals. They were judged from the record, and were right. |
| that, with the fix below | three of 4 nodes, 1 | 300 | 13,336 | 1,450 | 3 | No promise broke. |
| the same | five of 7 nodes, 4 | 240 | 11,593 | 1,885 | 6 | No promise broke. |
| the same | three of 4 nodes, 3 | 135 | 16,067 | 2,731 | 0 | Failed, by two mistakes of the recorder after the halt below. It tried `--take-over` with a backup token, and forgot an open load, for which a regrouping rightly waited. No answer was wrong. |
| the same | the same, with the recorder mended | 55 | 2,730 | 238 | 0 | No promise broke, through that halt, its remedy and a restore. |

The worst plan reached 99.4% of exact greedy, and the worst reach was 0.56% off.
Of 22 lies that were planted in the first record, the new checks caught 21. The other emptied a list that was already empty, and was caught once it was planted in a full one.

## What the trials found

Five small trials came first, on `df7f3c71`. Three failed.

- **One old voter of three can halt the cluster.** With one voter cut off, the second stopped and the third returned on an image. The two that ran went on without commits that no batch's sender was told of, and every request was refused once the second returned. [That was foreseen](restarts-with-a-node-down.md#two-of-three-voters), but the manual did not say so. The recorder now follows the manual's remedy, which lost nothing that was acknowledged. It ends pins and loads, and the next backup needs `--take-over`.
- **[A backup could name a snapshot that was not marked](bugs/backup-of-an-unmarked-snapshot.md).** That is fixed.
- The checker took two tokens for one, though each lists its prefixes in its own order.

Not tried: cancelling a regrouping, S3, deputies, hubs, relays, full disks, seeds large enough to be sampled, and the page.

## After the last fixes

The check ran again on `db060a35`, which has the release's product code. With five voters and seed 4122, every promise held. A first run of seed 4123 was void, as its files were deleted under it.

**With three voters and seed 4123, one of 1,515 checks of repeated keys failed.** The catalog had halted as above, and the remedy renamed the cluster between two repeats of one erasure. Both answers had the same snapshot and counts, but an erasure's ID contains the cluster's name.
That name is there so that IDs from before an accepted loss are refused. So we changed neither it nor the checker, did not run the seed again, and list it as a known issue. No other check failed.

## Old data, the roll, and earlier bugs

**Old data.** The real builds of 0.3.0, 0.5.0, 0.6.0, 0.7.0 and 0.8.0 each loaded 900,000 rows on six nodes, and were killed. From 0.5.0 on they also deleted a segment, erased households and made a backup.
`ae6f605c` and `db060a35` then gave every segment's true count, and 31 true unions: at once, after `reach upgrade`, and after another kill. Each backup restored into other groups.

**The roll.** A loaded cluster of 0.8.0 rolled to `c3cfeaaf` under kills, pauses and empty disks, with one node going back and forward again, and was upgraded. Its record broke no promise, and nor did a second roll, to `db060a35`.

**Earlier bugs.** Their 225 scripts ran once, without their controls: 183 on `ae6f605c` and 42 on `c3cfeaaf`. Of them 220 hold, one after a library that it lacked was installed.

| the others | why |
|---|---|
| Three move the date by over two days. | That must now be confirmed. Copies that confirm it hold. |
| One fakes the Kafka library. | Its stand-in lacks a class that the example imports, so it shows nothing. |
| One kills a shard node whose group has no other place, and shows ingest stopping. | A limit. The only group's spool is the whole log, and fills the log node's 60 MB. |
