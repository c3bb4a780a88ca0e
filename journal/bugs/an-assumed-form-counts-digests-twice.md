# An assumed form counted digests twice

**Found by** an independent test of upgrades.

**How it showed.** 1,000 digests were loaded on 0.8.0 in Base64 with no padding. `upgrade` set `hex`, and the same people in hexadecimal made 2,000. Under `unknown`, the two alphabets of Base64 passed each other.

**Cause.** The upgrade took the lack of padded Base64 as evidence for hexadecimal, and the check for twins compared only Base64 with hexadecimal.

**Fix.** A cluster with pairs gets `hex` only for lengths that have had it. The check looks for all five forms. Where 0.9.0's upgrade has set `hex` already, that cannot be told from an operator's choice, so it stays. But the first batch of that length is checked for twins with no padding, and its refusal names the form to set.

**Cost.** Under `unknown`, each batch with Base64 looks up a sample.

**Tests.** `DigestFormTest.noFormIsAssumedAndTheSameDigestInAnyOtherIsRefused` and `aFormThatTheThirdLevelAssumedIsCheckedAndCanBeMended`.
