# A leftover `accept-loss` accepted a second loss

**Found by** an independent test of [the fix for repeated histories](accepted-loss-forks-again-and-again.md).

**How it showed.** A voter had joined before the operator gave it the file, so the file stayed. At the next start it took an ordinary wait for the log nodes as a loss, and began another history. Every node answered 409 until it was restarted again.

**Cause.** Only catching up deleted the file.

**Fix.** A voter that has caught up deletes it whenever it has a leader. With no leader it is kept, since the operator may mean it for the next start.

**Cost.** Each voter looks for the file in each round of its upkeep.

**Test.** `CatalogFaultTest.anAcceptanceThatComesTooLateIsNotKeptForTheNextLoss`, which waits in vain without the fix.
