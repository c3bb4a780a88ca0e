# A snapshot that was answered from but never acknowledged can get other contents

This bug is open.

**Found by** the project's own records. It has not been shown on real nodes.

**Cause.** Only an acknowledgement waits for a commit mark on disk. A node that merely learns of a commit raises its mark in memory, and saves it twice a second. If all that saw
the commit are killed in that time and most voters go back to old disks, the catalog uses the number again.

**What was tried.** No fix. An answer would have to wait for the marks of its snapshot.

**Test.** `CommitMarkTest.aNodeThatIsKilledJustAfterAReplyRefusesACatalogThatLacksWhatItSaw` shows the cause, and is expected to fail.
