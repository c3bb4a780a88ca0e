# Files of segments and rate cards were still misread

**Found by** two independent tests of the earlier fixes.

**How it showed.** A stray quote hid the rows below it. `75¢` was saved as 75, and yen beside dollars. A second header with other columns turned prices into names. `Acme;Segment;Old` and padded IDs above a header were skipped.

**Cause.** The new shared reader lacked some of `load`'s checks, and compared a currency's sign only with signs.

**Fix.** It has `load`'s test of quotes, and refuses another header and cents. Signs and codes must be of one currency, the header's included. Two unlike lines in a row are no header, and a skipped line is also looked up without its padding.

**Tests.** `SegmentFileTest` and `RateCardTest.aCardWithTwoReadingsIsRefusedWithItsCause`.
