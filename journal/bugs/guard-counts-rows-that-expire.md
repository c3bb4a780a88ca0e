# The guard against shrinking counted rows that expiry drops

**Found by** a review of the code, and shown by an independent test of expiry.

**How it showed.** A load had 1,000 fresh rows and 49,000 that became due at midnight. Its commit took a segment from 50,000 pairs to 1,000, with no 409. In another, 40,000 rows that were dropped on arrival hid that the rest were 10,000 pairs five times over.

**Cause.** The catalog counted rows and sketched pairs as they arrived. The commit then went by another date or other rules.

**Fix.** The shards count the load: its distinct pairs by segment, without those that are due. The commit is made by the same rules and date as that count. The catalog refuses it if they, the load's rows or its number of segments have changed, and the gateway then judges it again.

| option | why not |
|---|---|
| Sketch only the rows that are kept | It mends the second case alone. |
| A sketch for each day in the catalog | Up to 360 KiB a load, and still wrong when one load has several rules, or a rule changes. |
| Refuse a commit whose date has changed | It refuses every load that spans midnight. |

[The first design](../guards.md) had turned the shards' count down for its cost.

**Cost.** The shards read the load once more for `GET /v1/loads/ID`, and for a commit without `allow_shrink`. That request took 0.2 s for 5M rows on three nodes. Shards of 0.7.0 do not know the question, so the old estimate stands until `upgrade`.

**Test.** `ShrinkingTest`.
