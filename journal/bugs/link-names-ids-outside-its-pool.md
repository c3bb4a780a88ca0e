# A shared link was refused to a team that covered its pool

**Found by** an independent test of the page.

**How it showed.** An operator's plan had words and a prefix in "Never pick". Its link gave the team "1 segment that your token may not use".

**Cause.** The page spells such words out as the IDs of every provider.

**Fix.** A link leaves out the excluded IDs that its pool cannot hold. Spelling out only the pool's would have lost exclusions when the planner then widened it.

**Test.** `PageIT.aLinkLeavesOutExcludedIdsThatItsPoolLacks`.
