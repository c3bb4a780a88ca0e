# A token could hold up its own revocation

**Found by** an independent test of teams' tokens.

**How it showed.** A team sent details with an old mark and `overtaken=4`, and got 412. Its revocation then took 16 s, in which it saved 30 batches.

**Cause.** Details and tokens are changes of one kind, so the revocation waited for the refused request's turn.

**Fix.** A revocation tells the catalog that it has waited any turn out, which ends that turn. Turns decide only who makes progress, so this is safe, and voters of 0.7.0 do the same. Its own fence still counts.

**Cost.** The turn's members may be overtaken once more.

**Test.** `RevocationTest.aRevocationWaitsForNoTurn`.
