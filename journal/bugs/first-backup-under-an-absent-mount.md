# A first backup went to the local disk under an absent mount

**How it showed.** All nodes share a machine, the mount is away and is not in `/etc/fstab`, and the cluster has never seen it. The backup succeeded in the bare folder.

**Cause.** A backup made whatever folders it lacked, and `KnownMounts` knew only mounts that it had seen or that were listed. On several machines the read-back already fails.

| option | refuses | breaks |
|---|---|---|
| Every place needs a marker from an explicit first command | every case | every script's first backup, and every script with dated folders |
| Refuse any first backup to the machine's own disk | nearly every case | every first backup of a cluster on one machine, which is how the manual begins |
| Refuse paths under `/mnt` and `/media` | only those names | little |
| Refuse if the path's last existing folder is empty, is no mount, and is on the disk of `/` or of the node's data | every mount point that is kept empty | a first backup into a folder that was made for it. It was built first, and broke two of the project's own tests. |
| **The same, but take a place that is itself that folder, unless it is in `/mnt` or `/media`** | every place below an empty mount point | a first backup below a folder that was just made. It needs `--new-place` once. |

**Fix.** The last. An empty folder is the only trace that an unlisted mount leaves. The import of 0.6.0's notes of mounts, `EarlierMounts`, went with it. `KnownMounts` stays, for mount points that hold an old backup.

**What has no fix.** If the mount point is missing, has other files, or is itself the place and lies elsewhere, the machine's state and the request are byte for byte those of a backup that is meant to be local. The manual states that limit.

**Tests.** `KnownMountsTest.aFirstBackupToAMountThatIsAbsentAndUnlistedIsRefused` and `BackupPlaceIT.aFirstBackupUnderAnAbsentMountIsRefused`.
