# A cluster that had grown started afresh on empty voters

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** With every founder's disk empty, the catalog founded a new history, answered 0 and said `Healthy`, while the added nodes held the data.

**Cause.** A blank catalog asked only the founders whether they remembered a history. The list of added nodes was on the disks that were lost.

**Fix.** `AddedNodes` gives a voter two more sources: a copy of the list beside its secrets, and introductions from added nodes that get no history.
The founding waits 3 s for those. If neither source works, the first added node to return halts the new catalog.

**Wrong guess.** Reading the history in the added nodes' polls is not enough: they may be down, or may poll a moment after the founding.

**Also checked.** Voters on disks from before nodes were added had the same blind spot when they read commit marks. They use the same sources.

**Not covered.** With every voter on a new machine and every added node down, nothing that runs differs from a new cluster, until one returns.

**Cost.** A new cluster takes up to 3 s longer to form. A rebuild waits for the added nodes. A voter writes `members/` in its folder, if it can.

**Test.** `StrayDisksIT.aClusterThatHasGrownNeverStartsAfreshOnAnEmptyVoter`.
