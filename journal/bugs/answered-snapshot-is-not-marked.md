# A snapshot that was answered from but never acknowledged could get other contents

**Found by** the project's own records. It has not been shown on real nodes.

**Cause.** Only an acknowledgement waited for a commit mark on disk. A node that merely learns of a commit raises its mark in memory, and saves it twice a second. If all that saw
the commit were killed in that time and most voters went back to old disks, the catalog used the number again.

**Fix.** A gateway has a snapshot marked, as for an acknowledgement, before it first names it in an answer. Concurrent answers share one write. Plans are promised to go on without
log nodes, so after 1 s the gateway syncs its own mark instead.

**Not taken.** Syncing only the gateway's own mark is cheaper, but the default gateways are voters, and go back with them.

**Cost.** The first answer on each snapshot waits for one round of small syncs, which under steady ingest is most answers. With too few log nodes it waits up to 1 s, once.

**Tests.** `AnswerMarksTest` and `CommitMarkTest.aNodeThatIsKilledJustAfterAnAnswerRefusesACatalogThatLacksWhatItSaw`.
