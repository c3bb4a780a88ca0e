# IDs above a header were skipped as its title

**Found by** an independent test of the clients and connectors.

**How it showed.** 25 bare IDs were joined to an export headed `household,source`. `erase` found 75 of 75, and the 25 kept their pairs.

**Cause.** Any line of another width counted as a title.

**Fix.** A line is no title if it holds a digest, or a cell like the households below, whatever its width and delimiter. Nor are three lines of one code each.

**Cost.** A title that is like an ID needs `--skip-title`.

**Tests.** `TwoReadingsTest.householdsAboveAHeaderOfAnotherWidthAreNoTitle`.

**Failed try.** Comparing stems missed Base64, whose IDs share only their length.
