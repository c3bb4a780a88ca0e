# A commit ignored the fields in its body

**Found by** an independent test of the clients and connectors.

**How it showed.** `POST /v1/loads/ID/commit` with `{"dry_run": true}` committed, as in 0.7.0.

**Cause.** A change with no fields read its body only for its key's digest.

**Fix.** Each such change gets 400 for a JSON object with a field. An empty body and `{}` still pass.

**Test.** `MistakesTest.aCommitWithAFieldIsRefused`.
