# Beaten plans among short rows waited 20 to 34 s

**Found by** [the test on 100 machines](../a-test-for-every-size.md). Eight of 1,951 `short-rows` plans took 17 to 19 rounds and up to 320M pairs. All had 100 picks from one pool of 4M segments.

**How it was replayed.** The 2B pairs did not fit the disk. So only the target's households were stored, beside the sizes of all pairs. That gives the planner the same view, but the groups' lists are shorter than they were.
There a challenger fell just short of the lead that starts a race, as the live changes differed. With that lead taken as enough, the plan took the same 18 rounds.

**Cause.** The plan was raced, and a race knows only sizes. In a narrow target every pick adds less than the 30,000th size, so it counted all 4M candidates, in four rounds.
It then kept the best 200,000, of which most tied at a few households and were ranked by name. And it asked for all of greedy's reach, which took three more heats with their samples.

**Fix.** A beaten plan goes to the follower, which asks for 97% unless its counts are cheap, and settles its steps in one sprint. The follower names its contenders from a sample of the target's rows, with a race's margins, wherever sizes cannot.
A plan is still raced if it has few picks, for which heats send fewer bytes, or if no sprint holds its picks. That race starts from the same sample.

| that plan | rounds | solver, ms | groups, ms |
|---|---|---|---|
| raced, on a cold JVM | 18 | 3,600 | 4,200 |
| followed, counting every candidate | 9 | 260 | 3,000 |
| followed, from a sample | 9 | 130 | 120 |

**What is left.** If the weakest picks add so few households that the sample would hold over 6M pairs, every candidate is still counted. That is the second row.

**Test.** `RaceTest.aFollowerNamesItsContendersFromASample`.
