# Keys with figures ran voters out of memory

**Found by** an independent test of the core.

**How it showed.** Fewer than the promised two million keyed batches, each with one expired row, ended voters that had the default heap.

**Cause.** The count of expired rows is kept beside a batch's key. The table of such figures was made for a few keys: about 100 bytes each in memory, a copy of that for each checkpoint, and 24 bytes in the checkpoint, which nearly doubled. A voter holds several copies of that while it writes or serves it.

**Fix.** Figures are kept in primitive maps by their key's entry. From format level 8 a checkpoint holds each by its key's place, in two or three bytes.

**Cost.** Version 5 of the manifest's checkpoint. Until `reach upgrade` it stays as large as it was.

**Test.** `RequestsTest.figuresOutlastACheckpointInEitherFormAndAddLittleToTheNewer`.
