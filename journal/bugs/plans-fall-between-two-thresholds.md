# Plans fell between two thresholds

**Found by** an independent test of plans, on catalogs of 2M to 78M pairs, with the default settings.

**How it showed.** Unproved plans got 77% to 94% of greedy's reach. `prove` mended each in about a second.

| catalog | worst quality |
|---|---|
| Owners and renters among look-alikes, in 5 to 11 regions, beside smaller towns | 77% |
| Counties beside look-alikes of one size | 91% |
| A hidden family, with nine small included segments | 92% |

**Cause.** A plan was followed only if its *stake* passed 4%, and then only if a gate guessed that its contenders were few.

- In the regions no picks overlap, so the stake was 0. Displaced rivals counted only in over 12 regions.
- The look-alikes lost to the larger counties, which they did not tie with, so the stake left that out.
- The gate took its low gain from the included picks too, and then counted a tail of tiny segments as contenders.

**Fix.** [One exit](../one-exit.md) for every plan: bounded, followed, or searched if following is too dear. The gate is gone. The search counts displaced rivals in any number of regions, and has a deep screen.

**Cost.** See that entry.

**Tests.** `ExitTest` has each catalog, and the first two also with following turned off. They got 80.0%, 94.5% and 91.7% without the fix. `AdNetworkTest` asks random questions of random catalogs. It passes without the fix too, and is there for the next gap.
