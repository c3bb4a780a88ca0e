# Half of all large Delta overwrites were refused

**Found by** an independent test of feeds. The feed of an overwrite of 400,000 rows was refused whenever the library happened to give its inserts first.

**Cause.** Past 200,000 rows only hashes of the adds were kept. A hash cannot be sent again, so a removal that matched one was refused.

**Fix.** `CommitAdds` keeps the adds themselves, in mapped temporary files once they pass 16 MiB. So the heap still does not grow with the input.

| option | verdict |
|---|---|
| Drop a removal whose exact hash matches | It would not help a respelled pair, and the hashes grow in the heap. |
| Write the commit out, and join its halves at its end | A stream pauses every 0.4 s and must then be up to date, so the join would be repeated each time. |
| A hash table in a mapped file | Chosen. Each row costs one look-up, whenever it comes. |

**Cost.** Temporary disk of up to about twice the adds' text and 70 bytes for each.

**Test.** `FeedsTest.aCommitOfAnyLengthLeavesItsAddsWhetherOrNotSpellingsAreJoined`. It replaces a test that required the refusal.
