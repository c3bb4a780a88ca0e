# An erasure of a changed ID succeeded and erased nobody

**Found by** the project's own records, and shown on real nodes by an independent test of the known losses.

**How it showed.** `POST /v1/erasures` took `1234.0`, an ID with a space before it, and others that a batch is refused for. It answered 200, and later `purged: true`, while
all five households were still counted.

**Cause.** The route ran no `IdRules`, so that any ID which was ever loaded could be erased.

**Fix.** It runs them, with the same waivers as a batch, which keeps every ID erasable. `reach erase` passes on the waivers that its user gave. Batches, loads and
erasures are the only requests that take households.

**Cost.** A program that erases such IDs on purpose must add `verbatim_ids=true`.

**Test.** `ErasuresTest.anIdThatAToolHasChangedIsRefusedUnlessItIsMeant`.
