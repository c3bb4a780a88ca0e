# Two values in one cell loaded as one ID

**Found by** an independent test of files as users save them.

**How it showed.** Each `acme/1|acme/2` under `--segment-column audiences` became a segment. `--remove` of lines such as `4100200 2027-01-05` removed nobody.

**Cause.** Only a column's name said that it held lists, and only `erase` refused spaces.

**Fix.** `UnsplitLists` refuses a cell whose items have one form, whose column has a plural name, or whose later item also stands alone. Refusing every separator was rejected, since `Autos|Luxury` is a usual name. `DoubleLines` refuses a line of which one word is a date, an address or a long code.

**Cost.** A taxonomy with both `Travel` and `Interest|Travel` needs a `--list-separator` that no ID has.

**Tests.** `TwoReadingsTest.aListIsNotOneSegment` and `twoColumnsWithASpaceAreNotOneHousehold`.
