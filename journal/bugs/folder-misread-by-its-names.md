# A folder was misread by its names

**Found by** an independent test of clients and connectors. The first two were shown on real nodes, and the rest were leads from reading, each then shown by its test.

| how it showed | cause | fix | test |
|---|---|---|---|
| One of four counted parts was missing, another was there twice, and `--replace` dropped a quarter of a segment. | Files were counted. | Distinct part numbers are. | `LoaderTest.secondCopyOfAPartDoesNotStandInForAMissingOne` |
| fastparquet's `segment=acme/auto/1/` loaded as `acme`. | It does not escape `/`, and plain folders below a partition were ignored. | With its file names that is refused, since the folders could mean either. | `ParquetTest.partitionThatMayHaveLostItsSlashesIsRefused` |
| With `--op-column`, an add in `hour=9` undid a removal in `hour=10`. | Paths were ordered as text. | Numbers in them are ordered by value. | `LoaderTest.numbersInPathsAreOrderedByValue` |
| One partition of an Iceberg or Spark streaming table loaded, with any replaced files. | Only Delta's and Hudi's logs were looked for above it. | All four are. | `LoaderTest.onePartitionOfATableIsRefusedLikeTheTable` |
| `SHA256SUMS` and `README.txt` became segments with `--segment-from-name`. | They have a data file's name. | They are skipped with a note. | `LoaderTest.checksumsAndReadmeAreNoSegments` |

`--segment-from-name` still merges files of one name in two subfolders. That is right for `monday/cars.csv` and `tuesday/cars.csv`, and nothing tells those from two providers.

**Cost.** The new refusals.

**Failed try.** An independent test of the fix found that ordering every run of digits by value undid removals in files named by UUID, hexadecimal counter or stamp. `FileOrder` compares
word by word, orders only short counters by value, and refuses other names that have two orders. A list of households in `license.txt` was skipped too, so only `LICENSE.txt` is.
Tests: `LoaderTest.changesAreReadInTheOrderThatTheirNamesMean`, `changesWhoseNamesHaveTwoOrdersAreRefused` and `listOfHouseholdsMayBeCalledLicense`.
