# Two copies of a keyed setting were both answered as the first

**Found by** an independent test of keyed requests under load.

**How it showed.** Concurrent copies of a keyed revocation, or of a request for a token, both lacked `Idempotent-Replayed`. The change was made once, and the bodies agreed. Drains and rollouts take the same path.

**Cause.** Both gateways sent the catalog the same bytes. A voter or a deputy applies equal commands of one group once, and gives each caller that result (`GroupCommit`). Batches were spared, since each copy has its own block.

**Fix.** A command that serves a client's request carries a random number. The second copy is then applied too, is refused, and is answered as a replay, as one that comes a moment later always was.

**Option that lost.** Sharing only reads would have deputies decode every command.

**Cost.** One optional field in the catalog's log for each change of a setting.

**Test.** `CopiesOfASettingTest` commits two copies in one group. Without the number, neither was refused, in all three cases.
On three real nodes with a busy catalog, 80 token changes were each sent six times at once. Before the fix, 30 had more than one first answer, and after it none. With an idle catalog it did not show.
