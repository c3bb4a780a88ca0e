# Files of segments and rate cards were still misread

**Found by** two independent tests of the earlier fixes.

**How it showed.** A stray quote hid the rows below it. `75¢` was saved as 75, and yen beside dollars. A second header with other columns turned prices into names. `Acme;Segment;Old` and padded IDs above a header were skipped.

**Cause.** The new shared reader lacked some of `load`'s checks, and compared a currency's sign only with signs.

**Fix.** It has `load`'s test of quotes, and refuses another header and cents. Signs and codes must be of one currency, the header's included. Two unlike lines in a row are no header, and a skipped line is also looked up without its padding.

**Failed try.** That test of quotes refused a note of two lines with commas in the second. A line now counts as a row only if it has something like the sheet's IDs in their column. That still refused `Ohio, Texas` among IDs that are words, so a cell now passes if a space follows each of its commas and none of the sheet's. A line such as `web,app` has two readings. A list of segments now asks the cluster, and takes the cell if `web` was never a segment, since that row would name nothing (`SegmentFileTest.aQuotedCellMayGoOnInALineThatIsJustLikeARow`).

**No fix is possible** for a name in a rate card, which 0.7.0 took. Two stray quotes give the same bytes, and cards often have segments that the cluster lacks. The row above would get a wrong name or price. `RateCardTest.aNameMayGoOnInALineThatIsJustLikeARow` is expected to fail. A card's ignored cells are refused alike, and `load` refuses them as 0.7.0 did.

**Totals.** A row `Total` was passed on as a segment. Plans and counts now skip it unless there is such a segment, and deletions and reverts refuse it. `CommandsTest.aRowOfTotalsIsNoSegmentOfAList` shows it.

**Tests.** `SegmentFileTest` and `RateCardTest.aCardWithTwoReadingsIsRefusedWithItsCause`.
