# A second copy of a folder ran on once three founders were gone

**Found by** an independent test of the catalog. 0.7.0 has it too, and no loss was shown.

**How it showed.** The first three founders were retired. A copy of an added node's folder then ran beside the node.

**Cause.** [The watch](one-folder-runs-twice.md) chose three founders once, and the same three for every added node.

**Fix.** One that does not answer goes to the end of a line of all founders, the added nodes that the folder names, and the voters.
A node still keeps to three while they answer, so that a large cluster opens no more connections.

**Test.** `TwinWatchTest`.
