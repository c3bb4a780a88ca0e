# Inputs whose bytes have two readings

Nine tests were marked as expected to fail, because the loader took a faulty input or refused a sound one. For each, the question was whether anything in the input, or in the cluster, tells the two apart.

## Faults that equal a valid input

| fault | the valid input with the same bytes | option that lost |
|---|---|---|
| An export lacks its last part. | An audience that shrank by a quarter. | Demanding a manifest would stop most daily refreshes, since most writers make none. |
| Text is cut at a line's end, or a bit flips in Parquet with no checksums. | A shorter export, or another ID. | Demanding checksums would refuse most writers' Parquet. |
| A card is cut in its last cell. | A whole card with no last line end. | Refusing those would stop the cards of spreadsheets that end no last line. |
| A header is `0`. | A list of numbers from 0. | Demanding a header would refuse plain lists of opt-outs. |
| Columns are swapped. | Two new segments. | A declared pattern of IDs still passes two columns of one pattern. |
| `segment=promo/day=1` is one ID. | The segment `promo`, partitioned by day. | Naming every partition would stop ordinary Hive exports. |

These are limits, and [the manual](../docs/loading.md#what-no-check-can-see) states each with its remedy. The tests are now of the remedies.

## Sound inputs that were refused

| input | outcome |
|---|---|
| A card's cell of two lines that look like rows | The cluster tells: it is read, unless a line would be a known segment's row, or the cell stands before a detail. That made a guess at the look of IDs needless. |
| `Autos\|Used` in a list, where only `Autos` was ever a segment | It is one ID if any line of the file is a segment as it stands. Otherwise the file equals a table of IDs and names, whose exclusions would be missed, so it is still refused. |
| A shrinking export with an empty or skipped part | It equals a copy that lost that part. Dropping the check would save 117 lines and one `--allow-shrink`, and would let that copy replace live segments. So it stays. |
