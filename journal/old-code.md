# Old code that stays

**The problem.** A newcomer could not tell which code a new cluster runs. A review proposed `legacy` packages, one value for the catalog's rules, and deleting the classic generator's copies of logic.

**The catalog's rules.** `ManifestMachine` passed a flag for 0.6.0 through a dozen methods, and asked about later releases in four other ways. It now asks `since(release)`, and `Release` says what decides each.

The first form was one ordered value, in which level 8 implied every earlier rule. No real log has a command of 0.5.0 at level 8, but four tests of replays do, and failed.
A refactoring should not rest on an argument about what logs can hold. So up to 0.7.0 the command alone decides, and after it the level alone, exactly as before.

**The classic generator stays,** with its 320 lines. It shares the market, the dice and the chunks with the layered one. What looks like a copy draws its random numbers in another order, so sharing it would change the data.
That data is pinned by checksums, is one of `WorkTest`'s workloads, and is a documented shape of `reach generate`.
