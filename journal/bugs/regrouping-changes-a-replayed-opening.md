# After a regrouping, a repeated opening of a load got another answer

**Found by** the first run of the fault harness with `--regroup`, nine times. It was never released.

**How it showed.** `POST /v1/loads`, repeated under its key, gave the same load with another `max_pairs`.

**Cause.** That figure follows from the number of groups, which had been a constant, and was worked out again for each answer.

**Fix.** It is the key's agreed figure. A commit is still judged by the groups of its own time.

**Cost.** One more command in the catalog for each load opened under a key.

**Test.** `RegroupIT`, which was not run without the fix.
