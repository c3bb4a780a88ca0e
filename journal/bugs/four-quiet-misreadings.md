# Four files were misread without a word

**Found by** an independent test of the clients.

| how it showed | cause | fix | test |
|---|---|---|---|
| With `--list-separator`, rows of a segment `None` were dropped. | That passed for an empty list. | Where the separator was chosen, it is refused until allowed. | `ExportsTest.aSegmentNamedNoneIsNotDroppedWhereASeparatorKeepsNamesWhole` |
| Rows with a false `meta.consent` were added. | Only columns could be flags. | So can the fields of a parent with no subject, such as `meta`. | `ExportsTest.aNestedFlagEndsRowsUnlessItsParentIsItsSubject` |
| `80s fans` came back from `segments --csv` as the segment `'80s fans`. | An ID that exists as written won. | Under a command's own header, the unguarded one wins if it exists. | `CommandsTest.aListingsApostropheIsAGuardThoughAnotherSegmentHasIt` |
| A card mixed dollars and yen. | Its `currency` column was ignored. | That counts like a sign beside the price. | A case in `RateCardTest` |
