# Could the table of sizes outgrow a message?

**Found by** reading: a gateway copies another's sizes in one message of at most 256 MiB, and 100M segments are allowed.

**It cannot at 3 trillion pairs.** Sizes are packed in blocks of 32, as wide as the largest. The longest table of 3 trillion pairs puts about a million
households in one segment of every block, and takes 264 MB of the 268. It passes the cap from about 4 trillion pairs.

**Past that,** by reading, the copy is refused as too large, which `PeerSizes` takes as a peer with no table. The gateway then counts the sizes itself.
Nothing was changed.

**Cost.** None, because nothing was changed.

**Test.** `SizesFitAMessageTest` packs that worst table. It shows no fault.
