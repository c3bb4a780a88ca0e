# The page took a link with a large snapshot for damaged

**Found by** an independent reading of the page.

**How it showed.** A link whose snapshot had 16 digits was refused. Numbers reach that after about a hundred restores or losses.

**Cause.** The page took at most 15 digits, and snapshots go up to 2^53.

**Fix.** It takes any number that JavaScript holds exactly.

**Test.** `PageIT.linkMayNameTheLargestSnapshot`.
