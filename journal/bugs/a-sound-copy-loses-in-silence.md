# Two harmed copies replaced the sound one, and nothing said so

**How it showed.** On 0.7.0, a segment was reverted under a rule, and midnight passed with one node down. After the upgrade the segment counted 201,000 and not 1,000, in a healthy cluster.

**Cause.** Once merges have dropped the evidence, a sound copy beside one kind of harm gives the same digests as the other kind beside a sound copy. No rule picks right in both, and the loser was deleted.

**Fix.** Before it gives way, a copy halves the ranges in which it differs from the winner, down to segments. It notes those in which it is neither refuted nor only hiding days, in a file beside its folder, and that folder is then kept.
The node tells the voters, so that `status` names the segments, and follows the log until each is replaced or deleted.

**A second way.** A holder that started over `dead_seconds` late, or had a full disk, lost its groups to a spare node, which copied a harmed one. All three then agreed, and the sound copy was deleted as spare. Now only a drain takes a group from a holder while that group's nodes are comparing at level 7. A dead node had to be drained anyway before the level could rise.

**Options that lost.** The note could be in the catalog or in heartbeats, but 0.8.0 must be able to read both at level 8, which is where such a cluster first arrives. A call of its own is just refused by 0.8.0.

**Limits.** The note goes with its node's disk, as the kept copy does. A replacement that spans a restart of that node must be repeated. Copies that are all harmed alike show nothing.

**Tests.** `ComparisonTest` for the three cases that no rule can decide, `DoubtedSegmentsTest`, `FirstLevelTest.statusNamesTheSegmentsInWhichNoCopyIsShownSoundAcrossRestarts` and `aSpareNodeDoesNotTakeThePlaceOfASoundCopyThatIsLate`.
