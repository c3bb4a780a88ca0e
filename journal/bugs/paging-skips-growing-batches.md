# Paging the history skipped batches

**Found by** an independent test of the operator's tools.

**How it showed.** A feed sent a batch between two pages, and no page listed its entry.

**Cause.** An entry of batches moves to the top as it grows, past the reader's place.

**Fix.** `next` also has tags for this minute's entries of batches that are still to come, up to 300. The next page begins with those that have moved. Leaving entries where they began would have broken the order for every reader, and marks at their old places would cost one for each batch.

**The first fix caused a bug,** which an independent test of it found. A tag was of the token and the snapshot before, which clients share if their first batches are in one block. Pages then repeated entries without end. An entry now stores its client, and the tag has that too. `ChangeHistoryTest.pagesListEachClientOnceThoughTheirFirstBatchesShareABlock` shows it.

**Cost.** A longer `next`, in that minute.

**Test.** `HistoryTest.pagesListBatchesOnceThoughTheyGrowBetweenAnyTwo`.
