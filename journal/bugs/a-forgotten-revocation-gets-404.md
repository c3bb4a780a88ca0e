# A revocation that outlived its key was told that nothing had happened

**Found by** an independent test of the core. A fenced revocation that was repeated after 65 minutes got 404, where other changes got 412 and then 410.

**Cause.** The catalog judges a fence's age when a change is committed. A change that its gateway refuses never gets that far, and its refusal was judged by its key alone. So the repeat was refused for its own first copy's effect.

**Fix.** Every route settles its refusals in `Idempotency`, which now has the catalog judge the fence's age first. No command or format changed.

**Cost.** A fenced change that gets 400, 404, 409 or 413 makes one more call to the catalog.

**Test.** `LateCopiesTest.aChangeThatOutlivesItsKeyIsNotRefusedForItsOwnEffect`, for every kind of change. Only the revocation failed it before.
