# One large batch jammed slow links for good

**Found by** an independent test of three sites.

**How it showed.** On links of 20 Mbit/s, 745 MB had crossed 100 s after one batch of 13 MB, and every count got 503. A batch of 100,000 rows was never acknowledged behind an uplink of 1 Mbit/s.

**Cause.** Reads between log nodes and writes of blocks timed out while they were crossing, were hedged over the same link, and started over.

**Fix.** [Progress stops a timeout and holds back hedges, and each link has a window.](../slow-links.md)

**Tests.** `ThinLinkTest`, `SlowLinkTest`, `WindowTest` and `StallClockTest`.
