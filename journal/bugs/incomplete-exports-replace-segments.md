# Three exports that showed they were incomplete replaced a segment

**Found by** an independent test of the clients and connectors. Each dropped 5,000 of 20,000 households, with exit code 0.

| export | cause | fix |
|---|---|---|
| One partition of a Spark job that had not finished | Only table logs were looked for above a partition. | So is `_temporary`, if it has a folder of that partition. Yesterday's still loads while today's is written. |
| A flat copy, in which two partitions' parts had become one file | Both entries of the manifest were matched by their last name. | Two addresses may not lead to one file. |
| A `_manifest.json` that listed a missing part | It was skipped as hidden. | Manifests are read before hidden files are left out. |

**Tests.** `FolderTest.aPartitionWithUnfinishedPartsIsRefusedAndAnotherIsNot` and `aHiddenManifestIsObeyedAndOneFileStandsForOnePart`.
