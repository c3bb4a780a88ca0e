# A subject in two groups barred other teams, and `sign-on --off` failed though it worked

**Found by** an independent test of access.

**How it showed.** A subject with `acme/us/` and `acme/eu/` from two groups gave `zenith/` a 412, and then a wait of 16 s. `sign-on --off` with a JWT turned sign-on off, and exited with 1.

**Cause.** The fences had a lane for each grant, and put a change that relied on several in the common one. Only setting sign-on checked that the token lasts, so ending it went through, and the command then read the setting with a dead JWT.

**Fix.** From format level 10 each set of grants has a lane, with all their prefixes. Past 2,000 lanes, further sets use the common one. Ending sign-on needs a token that does not expire, as the manual always said.

**Cost.** None was measured. A commit is compared with each lane, as before.

**Tests.** `SignOnTest.aSubjectInSeveralGroupsOvertakesNoUnrelatedTeam` and `aSubjectMakesNothingThatOutlivesItsJwt`.
