# Rate cards were misread or refused

**Found by** an independent test of files as users save them.

**How it showed.** A listing without its `size` column renamed `18-24` to `'18-24`, and skipped the price of `'7101`. A provider's card with that column lost the apostrophe of `'80s hits`. `\N` became a name. Semicolons, UTF-16, a column of notes and `2.8000` were refused.

**Cause.** `describe` used the gateway's strict reader, judged prices by their spelling, and guessed at apostrophes from one column.

**Fix.** `RateCard` reads through `SegmentSheet`, which shares the loader's search for a header. `Prices` goes by value. `Apostrophes` judges each cell, and refuses one that the rest of the file leaves in doubt. A null mark is refused as a name, since clearing a name for a failed look-up would lose it.

**Cost.** A name such as `'96 Olympics` needs `--apostrophes`.

**Tests.** `RateCardTest`.

**What is left.** A listing without `size`, whose only guarded cells are decades such as `'80s hits`, is the same file as a provider's card.

**Failed try.** An independent check found that the first version did not know a listing that lacked `name` or `cpm`, and dropped the apostrophe of `'08-12 Civic owners`.
