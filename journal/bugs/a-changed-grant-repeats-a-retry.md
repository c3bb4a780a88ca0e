# A changed grant applied a retry twice, ended streams and locked loads

**Found by** an independent test of access.

**How it showed.** A deletion's answer was lost, 1,000 pairs were added, and the sender's group got a second prefix. The retry deleted again. The same change ended the group's streams with 401, and its open loads got 403. A retry of `POST /v1/tokens` with a renewed JWT got 409, and the secret was lost.

**Cause.** Four things were keyed by what a subject had at the moment, and not by the subject. Its salt came from its prefixes, and from a salt that `--off` threw away. A request under way named its grants by a digest of their prefixes, and a 401 is final for clients. An issued secret came from the JWT's text.

**Fix.** See [whose keys and loads are](../whose-keys.md). Since a load and a kept batch now outlast a narrower grant, both are checked against the present prefixes, and so is a load's own prefix. A retry for a token is also answered when the sender's JWT would no longer outlast a new one.

**Cost.** For 61 minutes after the upgrade, a keyed change with a JWT takes one more read of the catalog.

**Tests.** `SubjectOwnershipTest`, and `SignOnTest.aChangeWhoseGrantIsWidenedOnItsWayCanBeRetried`.
