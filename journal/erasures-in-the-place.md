# Saving erasures in the backups' place

**Problem.** A restore brought back households that were erased after the last backup, since the erasure was only on the lost cluster's disks. An erasure must not be refused while the place is away, and must get there later whatever the gateways and the log have lost.

## Where the unsaved erasures wait

| option | why not |
|---|---|
| The request writes its own households, and answers 503 if it cannot | An absent mount would stop opt-outs. |
| A spool on the gateway | It goes with the gateway's disk. |
| The log is kept until the place has them | An absent mount would fill the log and stop ingest. |
| The households go into the catalog | A list of a million takes 12 MB, in every checkpoint. |
| The request writes its own, and a repair reads the replicas | Two paths, and a set of pending snapshots in the catalog. |
| **Always copy from the replicas** | Chosen. |

Each replica already keeps its erased households for good, in the order of erasure. So the catalog holds only a count and a checksum for each group and place, about 10 kB a place with 200 groups. A list that no longer begins as noted is sent whole. Requests that come during one copy share the next.

The price: an erasure is not confirmed while a group has no replica, and each copy makes one call to every group, in which the replica reads its whole list.

## Which erasures a restore takes

The first idea was to name each file by series and snapshot, and to take only later ones. But a rolled-back cluster uses its numbers again, and one that accepted a loss has another name, so backups would have had to carry such files on. Taking every file needs none of that. The price is that an erasure by a former owner of the place holds for the new owner's restores too. An opt-out is a fact about a household, so that is the safer error.

For the same reason a prune goes by content: it deletes a file only if both its oldest and its newest kept backup list all those households.

Nothing names these files, so a lost one could not be noticed. A chain of files would miss the loss of the last, and gateways write at once. Each is written twice instead, and [has had a receipt](bugs/a-restore-misses-saved-erasures.md) since 0.10.0.

## Which places

- **All that were ever used** would be hundreds for a script with dated folders, and **only the last** fails those who alternate between two. The last ten are kept, and a backup says when one drops out.
- **The place that a cluster was restored from** is not written to. A trial restore would otherwise put its test erasures into every later real restore. `restore`, `erase` and `status` ask for a backup instead.
- A place counts as there only if it has the cluster's last backup or a later one. So the folder under an absent mount gets nothing, even if it has an old backup.

## S3 keys

Storing them in the catalog would survive everything, but would put keys that read every backup on each voter's disk. They stay in the gateways' memory, and each fetches them from the others within 5 s, so a rolling restart keeps them. After a full stop a gateway uses the keys in its own environment, if their endpoint is the place's. Otherwise erasures wait for the next backup, and `status` says so.

## The answer

A replay must equal the first answer, so `saved_for_restore` takes two bits of the figure that the catalog keeps beside the key. The present state is at `GET /v1/erasures/ID`. Lists are of version 5 from level 9 on, only so that 0.8.0 refuses to restore from a place whose erasures it would miss.

## A wrong try

A backup first marked its note of the place on the log nodes, as acknowledged changes are. Backups then failed while one of three log nodes was down, which `BackupPlaceIT` showed. A lost note only leaves later erasures unconfirmed, so it is not marked.
