# `status` named another team's rule of expiry

**Found by** an independent test of access.

**How it showed.** A token for `acme/` read that expiry waited for room under `zenith/launch-of-model-q`.

**Cause.** Teams got every warning but the one that was known to name segments. Those of backups name places, too.

**Fix.** Teams get only the warnings that are listed for them: a full cluster, a restore, and a date that has jumped.

**Cost.** None.

**Test.** `TeamTokensTest.aTeamSeesOnlyTheWarningsThatAreMeantForIt`.
