# Pages of the manual left out each other's exceptions

**Found by** an independent reading of 0.7.0's documents, which listed their promises.

**Cause.** As [before](manual-contradicts-itself.md), a rule stood on one page and its exception on another.

**Fix.** These five needed no change to the product.

| subject | outcome |
|---|---|
| `exact` and the picks | A plan whose exact cost is over its budget cannot keep both its picks and the budget. It keeps the budget, and guarantees.md says so. The only way to keep both would be to count every plan's cost exactly. |
| Damaged Parquet | A file that fails its checks saves no row. One with no checksums can be damaged into another sound file, which is a known issue. |
| Skipping releases | It is for releases that have no format level. |
| Rolling pods | The three sets share no role, so one pod of each is one failure for each role. |
| `/readyz` | A node must catch up after its start. Later lag does not fail the probe. |

**Test.** None, as only documents changed.
