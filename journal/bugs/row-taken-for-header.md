# A row was taken for the header, or for a title

**Found by** an independent test of clients and connectors.

**How it showed.** In a file with `ID,ID Type`, the row `h1,household` became the header. `erase` then erased the word `device` and none of the 500 listed households, and
`--replace` cut a segment to one. A good file was refused as joined if another column said `household`. Rows that sorting had put above the header were dropped as a title
if a segment had a space or a line was blank.

**Cause.** Where an option gives the segment, one word makes a header, and nothing else on the line was looked at. The guard on rows above the header gave up unless every
line passed its test.

**Fix.** `RowLikeness` compares a cell with the rows below, by form and length. A line is no header if its other cells look like data, if the next row has the same word, or
if a line of names is above it. Any line above the header whose household looks like those below refuses the file. A later row that says `household` beside an ID is a row.
Refusing every title with two cells was dropped, since `Report date,2027-01-06` is common.

A row is also known by a segment, or a provider, that the rows below have too (`rowAboveTheHeaderIsKnownByItsSegment`). Sorting and joining leave a row on the line just above the header, so there any
household counts that is no date or phrase (`rowAboveTheHeaderIsNoTitleWhateverItsIds`).

**Cost.** A title such as `Rows,100000` above households of six digits, or `Made by,Ann` just above the header, needs `--skip-title`.

**What is left.** A row passes with a note if neither ID is like those below, and an empty line sets it apart or its household is a date or a phrase. It is then byte for byte a usual title, which
`titleInTwoCellsIsStillSkipped` requires to load. No reader can tell them apart (`rowThatAnEmptyLineSetsApartIsNoTitle`, expected to fail).

**Tests.** `TextTest.rowThatSaysHouseholdIsNotTakenForTheHeader`, `anotherColumnMaySayHousehold`, `rowsAboveTheHeaderAreNoTitle` and `titleInTwoCellsIsStillSkipped`.

**Failed try.** An independent test of the fix found four faults in these guesses.

| how it showed | mended by | test in `TextTest` |
|---|---|---|
| The second header `Unnamed: 0,household` passed for a row, and `erase` took the row numbers below it. | Its ID must be like other households, and the next row must have no household in that column. | `secondHeaderIsRefusedWhateverItsOtherColumnIsCalled` |
| `household,address2` above `Apt4`, and titles in words, were refused with a message that contradicted itself. | A line with IDs below the word is the header. The refusal has its own message. | `headerAboveIdsIsAHeaderWhateverIsBesideOrAboveIt` |
| `7,household` below `ID #,ID Type` was still the header. | With no IDs below the word, any line as wide above it, or the word in any first row, refuses it. | `rowThatSaysHouseholdIsNotTakenForTheHeader` |
| Rows with numeric IDs above the header were still a title. | They are compared with each other too, and numbers of any length are alike. | `rowsAboveTheHeaderAreNoTitle` |
