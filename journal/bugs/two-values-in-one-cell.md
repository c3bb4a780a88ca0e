# Two values in one cell loaded as one ID

**Found by** an independent test of files as users save them.

**How it showed.** Each `acme/1|acme/2` under `--segment-column audiences` became a segment. `--remove` of lines such as `4100200 2027-01-05` removed nobody.

**Cause.** Only a column's name said that it held lists, and only `erase` refused spaces.

**Fix.** `UnsplitLists` refuses a cell whose items have one form, whose column has a plural name, or of which two items also stand alone. One was too few: an independent check found `Austin, Texas` refused beside `Texas`. Refusing every separator was rejected, since `Autos|Luxury` is a usual name. `DoubleLines` refuses a line of which one word is a date, an address or a long code.

**Cost.** A taxonomy with `Interest`, `Travel` and `Interest|Travel` needs a `--list-separator` that no ID has. With the other new checks of this release, `load --check` of 5M rows of three columns took 6.2 to 7.0 s of processor time, against 5.3 to 5.5 s in 0.7.0, in three alternate runs on a busy machine.

**Tests.** `TwoReadingsTest.aListIsNotOneSegment` and `twoColumnsWithASpaceAreNotOneHousehold`.
