# The history dropped a prefix of sixteen bytes

**Found by** reading the change that matches IDs a word at a time. No release had it.

**How it showed.** A change had over eight segments, and the first one's ID had exactly 16 bytes. If no other was of its provider, `history --prefix` of that provider did not list the change.

**Cause.** Past eight prefixes, the cover is emptied and each is added again by its provider. The words for the quick match were still those of the old list, so the first one was taken as covered by itself. Shorter IDs are too near their array's end for that match, and longer ones have no words.

**Fix.** They are added again byte by byte.

**Test.** `PrefixCoverTest.idsOfEveryLengthStayCoveredWhenTheyGiveWayToTheirProviders`.
