# A team's unmatched listed a prefix that its picks came from

**Found by** an independent test of teams' tokens, on 0.7.0.

**How it showed.** A token for `geo/us/` planned on `geo/` and excluded the ID `geo/us/`. Both were listed.

**Cause.** The solver gives one list of unmatched prefixes, IDs and words, and the gateway took the ID for its own narrowed prefix.

**Fix.** Where the texts are equal, the gateway asks for those prefixes alone, on the same snapshot.

**Test.** `TeamsIT` has such a plan.

**Cost.** One more plan with nothing to pick, only in that case.
