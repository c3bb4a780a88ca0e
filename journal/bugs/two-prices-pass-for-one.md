# Two versions of a price passed for one

**Found by** an independent test of the clients.

**How it showed.** `describe` saved last year's price and exited with 0. Either the rows were `Auto intenders 2027,2.75` and `Auto intenders 2026,2.85`, or the column of years had no name.

**Cause.** Rows were compared by `Objects.hash`, in which a step in one digit cancels a step in another. A column with no name did not count as ignored.

**Fix.** The hash is XXH3, and a column with no name counts once it has held something.

**Failed try.** At first such a column did not count at the header's end. A second test then hid the years behind a spacer or `size`, and unnamed currencies too. The common codes in such a column are now checked.

**Still open.** A card that is cut after its last comma clears that price, as in 0.7.0. A spreadsheet that ends no last line saves the same bytes to clear it, so a refusal would stop sound cards.

**Tests.** `RateCardTest.aCardWithTwoReadingsIsRefusedWithItsCause`, and `aCardThatIsCutAfterItsLastCommaClearsNoPrice`, which is expected to fail.
