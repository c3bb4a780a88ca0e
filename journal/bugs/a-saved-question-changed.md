# A saved question changed when it was asked again

**Found by** an independent test that followed the manual for a week's work.

**How it showed.** A plan for a goal of 15,000 was saved, prices rose, and `plan --from` reached 10,512 under "a budget of 91.78" that nobody had given. `--from FILE --any-of geo/texas` turned a target of Ohio into Ohio *and* Texas. `--prefix` dropped a saved seed. On the page, a goal's link and file kept the search's budget and lost the goal.

**Cause.** The file was the answer to the search's last trial, whose `question` has a trial budget or `k`. Targets were joined by intersection, which makes each `any_of` a condition. The seed was taken for a part of the pool.

**Fix.** A goal's file has `goal`, and a `question` with the user's limits, and both the command and the page search again. The page's link has the goal too. `Target.plus` joins list with list, for `plan --from` and `count --plan`, and leaving out retired segments no longer moves `any_of` into `all_of`. A saved seed and its limits stay unless an option replaces them.

A second question beside the trial's was rejected: every reader that knows only `question` would go on taking the trial budget for a limit.

**Cost.** `--from` on a goal's file, and a goal's link, take a search and not one plan. A file from 0.9.0 has no sign of its goal.

**Tests.** `CommandsTest.aPlanForAGoalIsSavedWithTheGoalAndTheUsersOwnLimits`, `anyOfWidensASavedTargetAndANewPoolKeepsTheSavedSeed`, and `PageIT.aGoalGivesTheFewestPicksOrSaysHowMuchCanBeReached`.
