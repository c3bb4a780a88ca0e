# A held request made a token after its revocation got 404

**Found by** an independent test of the promise on fences, on 0.6.0.

**How it showed.** A fenced request for a token was held up. Its sender revoked the name with a plain `DELETE`, which got 404. The request then arrived, and its token worked.

**Cause.** Only the record of a keyed refusal barred earlier fences, and a request with no key has none.

**Fix.** A revocation that finds no token commits `BarSettings`, and then looks again. An undrain that finds no node commits it too.

**Dropped.** Recording refusals that have no key was the obvious fix. It leaves a race that keyed requests had as well: the token can be made between the look and the record, and the answer is still 404.

**Other refusals.** A rollout, drain or undrain that changes nothing already commits, and bars. A refusal that says the change was not made, such as 409 for a token's name or 413 for a deletion, promises no state, so it bars nothing.

**Tests.** In `LateCopiesTest`: `aRevocationThatFindsNoTokenBarsOneThatIsHeldUp`, `aRevocationTakesATokenThatIsMadeJustAfterItHasFoundNone` and `anUndrainThatFindsNoNodeBarsADrainThatIsHeldUp`. Each failed without the fix.
