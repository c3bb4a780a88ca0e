# Some tables could never be mended once their checksum was lost

**Found by** an independent test that damaged every copy's tables between random changes.

**How it showed.** One store was refused each time the end of its tables was damaged, even if only the checksum was gone. Other stores with such damage were mended.

**Cause.** A damaged frame is searched for buckets, and the search also went through each bucket's degrees. Some undamaged degrees read as a bucket of 51 households, which hid three real ones. The copies had saved the same bytes, so all three lacked them.

**Fix.** The search passes over a bucket's degrees if another bucket begins just where they end. So in a sound stretch it sees only real buckets.

**The option that lost.** Dropping a bucket whose households lie elsewhere would keep a false one of a single household, and lose a real one that is mostly zeroed.

**A wrong guess** was that this was the known limit of lost erasures beside other households with no pair. The store had no such household.

**Test.** `GlimpsesTest`.
