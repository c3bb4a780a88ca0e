# `check` did not read `members/`

**Found by** an independent test of restores.

**How it showed.** With a flipped bit in a voter's mark there, `check` found no damage.

**Cause.** It read only the folders under `data/`.

**Fix.** It reads the same files under `members/` too. There is no cost.

**Test.** `MembersFolderIT.checkFindsDamageInIt`.
