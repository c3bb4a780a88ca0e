# Changes of tokens held up spools

**Found by** the fault harness, which makes or revokes a token every second or two. `lost_spools` often met no spool, and the leader logged `a node restarted or a group moved meanwhile` when neither had. No release had it.

**Cause.** A spool was refused if the view had any new version since its order, and tokens are in the view. The leader then rested for 5 s. So a spool that took longer than the time between two changes of tokens was never committed, and the log grew as if there were none.

**Fix.** The view says since which version only tokens have changed. Any other change still refuses the spool.

**Test.** `SpoolTest.spoolsAreWrittenWhileTokensComeAndGo`.
