# A commit that was held up landed after its token had expired

**Found by** an independent test of the core, by reading.

**How it showed.** A gateway's commit was dropped on its way to the catalog, from a second before the token's end until two seconds after. The token got 401 by then, and nothing was saved. TCP's resend then saved the batch.

**Cause.** The catalog checked only that the token was not revoked. Its own time stands still while the cluster is down, so it cannot judge an end by the wall clock.

**First fix.** Each of the leader's ticks gave the latest end that had passed, and the catalog refused tokens up to that. But nothing made the tick come before a commit that waited at a paused leader.
With a lone voter paused from 0.7 s before a token's end until 0.5 s after, 3 of 10 batches were saved.

**Fix.** The leader looks at its clock as it makes each entry, and puts `EndTokens` ahead of the entry's commands if the latest end has changed. Ticks no longer carry it. The same case saved 0 of 10, and a pause before the end still saved the batch.

**Options that lost.** Revoking expired tokens would let one clock that runs ahead destroy them all. A check by the leader before it logs a command would also refuse the repeat of a commit that has been made.

A time on every entry would say no more, and change the format of all.

**Limit.** A change is judged when the leader logs it. Raft then still has to copy it, which no check can follow.

**Cost.** One command, and one field in the checkpoint, at level 8. The leader goes through the tokens for each entry.
At first it went by its own clock alone, which [refused valid tokens](fast-leader-refuses-valid-tokens.md).

**Tests.** `BearerTest`, and `CatalogTest.theLeadersPrefaceComesBeforeACommandAndLeavesItItsOwnResult`.
