# A backup place has one owner

**The problem.** The newest backup is the one that a restore takes and a prune keeps. 0.6.0 guessed from counts of pairs whether a second cluster was the first one's replacement. Under a tenth of the pairs was refused, a smaller cluster was let in while prunes kept the other's last backup, and one with as many pairs passed.
So a larger cluster that was backed up to the wrong place got the first one's backups pruned, and locked their cluster out. [Each earlier fix](bugs/empty-cluster-backed-up-over-real-backups.md) had moved the threshold or added a rule.

**The wrong guess** was that a rebuilt cluster's backups must go on unattended. A rebuild already has an operator, and a backup that fails loudly loses nothing.

| option | outcome |
|---|---|
| Another threshold | A stranger can have any size. |
| Let in a cluster that was restored from the place | Not built. A trial restore looks the same, and would take the place from production. |
| Let anyone in, and prune each cluster's backups apart | Not built. A restore would still take the stranger's, and erased households would stay for ever. |
| The cluster of the newest list owns the place, and any other needs `--take-over` once | Chosen. |

The owner is in the list's name, so it is known even if the list is damaged. It is checked before anything is sent, and again on the very listing that numbers the new backup. A cluster that has been rolled back counts as another.

The plan was to drop the `unreplaced` field too. But a place of 0.6.0 may hold a backup that only that field protects, and the first prune after an upgrade would have deleted it. So lists carry it on until a `--take-over`, and nothing adds to it.

## A mount that is away

Each gateway used to remember its own mounts, so a backup that another gateway coordinated went to the bare folder. The catalog now remembers, for all of them.

| the catalog remembers | misses |
|---|---|
| only the path, and refuses one that is empty and on the device of `/` | `MNT/february` after `MNT/january`, which [was found once already](bugs/backup-lands-on-a-nodes-own-disk.md), and a mount on another disk |
| only the mount | a link that has gone, or a folder that was moved |
| both | Chosen. It misses only a first backup to a mount that is absent and unlisted, which is the same input as a local folder. |

They are noted only once a backup is finished, so a first backup that fails needs no flag to be run again. The waiver is `--new-place`, and no longer `--take-over`: every restored cluster now needs that, and it must not switch off this check.

**Cost.** A restored, reloaded or rolled-back cluster's first backup to its old place fails until it has the flag. The first backup after an upgrade counts as a first one, since the gateways' notes are not read. A backup to a folder takes up to three more commands of the catalog.

**Tests.** `SuccessionTest`, `KnownMountsTest` and `BackupPlaceIT`.
