# A commit that was held up landed after its token had expired

**Found by** an independent test of the core, by reading.

**How it showed.** A gateway's commit was dropped on its way to the catalog, from a second before the token's end until two seconds after. The token got 401 by then, and nothing was saved. TCP's resend then saved the batch.

**Cause.** The catalog checked only that the token was not revoked. Its own time stands still while the cluster is down, so it cannot judge an end by the wall clock.

**Fix.** Each of the leader's ticks gives the latest end that has passed, and the catalog refuses tokens up to that. The same case now gets 401, and saves nothing.

**Options that lost.** Revoking expired tokens would let one clock that runs ahead destroy them all. A check by the leader before it logs a command would also refuse the repeat of a commit that has been made.

**What is left.** A commit is saved if it comes before the first tick after the token's end, as one that waits at a paused leader may. An independent test of the catalog showed that before the fix, with a pause until 2 s after the end. Its one run since got 401, but nothing makes the tick come first. It needs a time on each of Raft's entries.

**Cost.** One field in a tick and in the checkpoint, at level 8.

**Tests.** `BearerTest`. Its case for what is left is expected to fail.
