# A forced form let erased households back

**Found by** an independent test of upgrades.

**How it showed.** On 0.8.0, 100 of 1,000 digests in Base64 were erased. After the upgrade, `--form hex --force` and a load in hexadecimal, all 1,000 were there. Removals in hexadecimal removed nothing.

**Cause.** The earlier form is recorded as `as_written`, and a gateway took that for the form of the row in hand. So a row that needed no converting was neither looked up nor removed in any other form.

**Fix.** `as_written` among the earlier forms means any of the five. An add is looked up in all where erasures may have been made in one alone, and a removal is sent in all. A gateway that had not heard of the change would still miss both, as its adds were the same under either setting. So from level 10 the catalog refuses a batch that was read under other forms, and it is sent again.

| not built | against |
|---|---|
| Do so only after `--force`. | Clusters that were forced on 0.9.0 do not show it, and Base64 with no padding needs no force. |
| Refuse to force until the old form is stated. | The same, and nothing can check the statement. |

**Cost.** Only clusters with data from before 0.9.0, or with a forced case, pay. A removal of a digest is up to five rows. If an old release erased anybody, every added digest is six lookups, and its batch gets 503 while a group has no replica. On one overloaded node with only the quick compiler, 100,000 such rows took 1.3 s and a million 14 s, beside 0.7 s for a million other IDs.

**Tests.** `DigestFormTest.anEarlierReleasesErasureHoldsUnderEveryForcedForm` and `aRemovalReachesEveryFormThatWasHashedAsWritten`.
