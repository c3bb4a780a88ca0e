# The page took a link with a large snapshot for damaged

**Found by** an independent reading of the page.

**How it showed.** A link whose snapshot had 16 digits was refused. Numbers reach that after about a hundred restores or losses.

**Cause.** The page took at most 15 digits, and snapshots go up to 2^53.

**Fix.** It takes any number that JavaScript holds exactly.

**Cost.** None, because only the page's check of a link changed, and every link that it took before is still taken.

**Test.** `PageIT.linkMayNameTheLargestSnapshot`.
