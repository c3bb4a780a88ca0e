# Plans with a budget skipped the yardstick's best run

**Found by** an independent test of budgets, on 0.9.0 with the default settings.

| catalog | share of the yardstick | cause |
|---|---|---|
| A cheap model, a better one and dear look-alikes: 120 segments | 77% | The first run was near its own ceiling, so the search skipped the worths between. A later run beat that ceiling, and still counted as close. |
| Free segments over the home region, with counties and topics at one price | 84% to 94% | Lists ranked by size and price. Under `highest` billing a topic also pays for the free households that it holds. |
| Twelve cheap models and 5,000 look-alikes around the better one | 77% | Only two worths had their segments listed. |
| Sixteen bands among look-alikes, and 420,000 cheap blocks | 73% | One run had too many rivals, so none was followed. |

**Fix.** [Each run](../every-run-of-the-yardstick.md) is made unless sizes and prices bound it, among rivals that are ranked by their true added cost. Only a run that is too dear is not followed. All four catalogs now get 100%.

**Cost.** The priced mix lost a sixth of its plans a second.

**Tests.** `EveryRunTest` has the four catalogs, which got 75% to 81% before. `NetworkCatalogTest` draws others. Its eight seeds also passed before.
