# A gateway's disk could put batches into the wrong segments

**Found by** an independent test of Reach against its libraries and the system.

**How it showed.** One flipped bit or failed write on one gateway's disk, and an evicted page. Batches of 210, 3,000 and 40,000 households were all
acknowledged, and the exact counts were 10, 200 and 43,000, on every replica. With a dead disk the gateway gave 500 and stayed ready.

**Cause.** The names' text is in a mapped file, which the code trusted as memory. A gateway that missed a known name logged it again and alone gave it
a number, so all its later numbers were off by one. A failed read of a mapping is an `InternalError`, which two wrappers turned into an ordinary exception.

**Fix.** Each locator holds a CRC32C of its name, offset by its number. `NameText.bytes` is the only way to read a name: it copies it, verifies the copy,
and stops the node if that fails. With that, a number depends only on the name log, whose entries are checked against their place at the voter and against their content at the
gateway. `NewNames` seals what it spills, and a batch whose file was damaged gets 503. An `InternalError` in a request stops the node.

**Options that lost,** none of them built.

- Anonymous memory. It removes the disk, but adds 1.2 GB that cannot be evicted at 40M names, which a 4 GiB gateway does not have.
- Verifying a name in place, and then reading it as before. The page can be evicted between the two reads.
- Rebuilding the table in the running process. Every reader relies on a dictionary that only grows, and a restart replays 40M names in seconds.

**Wrong guess.** The first test wanted every flipped bit to stop the node. One in the last name's offset does not: the offset is clamped to the end of the text, where the right name is.

**Also checked.** The hash index, the sorted chunks and the size tables are in anonymous memory. The name log on a voter and the entries in a deputy's cache have checksums. The access log is never read.

**Cost.** Four more bytes a name in the mapped file, and a copy and a checksum for each read.

**Tests.** `DamagedNamesTest` flips every bit under every kind of read. `NewNamesTest`, and `GatewayFaultsTest` for the dead disk.
