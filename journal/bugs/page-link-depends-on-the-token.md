# A shared link gave other picks under another token

**Found by** an independent test of the page, in Chromium, on 0.7.0.

**How it showed.** A team's link gave an operator other picks, and the reverse, both marked "Pinned by the link".

**Cause.** The link held the form's question. The gateway narrows that to the token's prefixes.

**Fix.** The link takes its pool and exclusions from the answer's question. If the gateway narrows a link's pool, the page says so. It costs nothing.

**Test.** `PageIT.aLinkKeepsItsTokensPrefixesAndANarrowerTokenIsToldSo`.
