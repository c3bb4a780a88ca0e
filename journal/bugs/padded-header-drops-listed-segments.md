# Lists that run on lost segments under a padded header

**Found by** an independent test of clients and connectors.

**How it showed.** A spreadsheet saves `007,a,b,c` under `household,segments,,`. Only each row's first segment was loaded, with no note, and `--replace` halved three
segments. In such a list, the quoted `"news, local"` also became two segments.

**Cause.** A list counted as running on only past the header's last cell, named or not. And each cell of it was split again at the delimiter.

**Fix.** It runs on past the last named column. A file that has both lists that run on and a quoted delimiter can be read in two ways, so it is refused unless
`--list-separator` says to split. Unnamed columns after single pairs are still ignored, as they usually hold notes.

**Cost.** That refusal.

**Tests.** `TextTest.quotedDelimiterAmongListsThatRunOnIsNotGuessedAt`.

**Failed try.** An independent test of the fix showed that an unnamed column of notes looks the same: `u1,a,remove` made a segment `remove`. Such a file is refused unless
`--list-separator` is given or one of its first rows runs past the padding. `TextTest.unnamedCellsAfterAListAreRefusedUntilAnOptionSaysWhatTheyAre` shows both readings.
