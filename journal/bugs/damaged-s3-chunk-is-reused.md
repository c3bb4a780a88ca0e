# Backups to S3 reused a damaged chunk

**Found by** a reading of the manual's caveats, and shown by an independent test.

**How it showed.** After one bit flipped on the S3 server's disk, every later backup succeeded, and none could be restored.

**Cause.** `S3Place.holds` compared only the length.

**Fix.** It reads the object and compares the bytes, as a folder does. An object that cannot be read is sent again under the same name, which also mends the older backups. Refusals name the object. Comparing the ETag would cost nothing, but MinIO gives the right one for an object that it can no longer read.

**The same mistake elsewhere.** In a folder, a chunk that gave an I/O error failed every backup. It is sent again too.

**Cost.** A backup to S3 downloads what it reuses.

**Tests.** `S3PlaceIT.aChunkIsSentOnceAndIsRefusedByNameOnceItHasChangedOrGone` and `ArchiveTest.aChunkThatCannotBeReadIsSentAgainAndIsNamedInARefusal`.
