# One odd key kept an issuer's withdrawn key in force

**Found by** an independent test of what the product assumes.

**How it showed.** An issuer replaced its key, and also published one on an unknown curve. After 75 s the old key still got 200, and the new one 401.

**Cause.** The library refuses a whole set for one key, and that passed for an outage.

**Fix.** Each key is read by itself, and one that fails is passed over.

**Cost.** None.

**Test.** `SignOnTest.aKeyThatCannotBeReadIsPassedOver`.
