# A voter stayed out for good if the leader changed while it fetched a checkpoint

**Found by** the project's own tests: `CatalogDamageTest.aLeaderThatCannotReadItsOwnLogStillRepairsAnEmptyVoter` timed out in a full run on a busy machine, and then in 3 of 15 repeats.

**Cause,** from Ratis's source. A follower that has had a leader's notice of a checkpoint refuses every entry until a further notice ends the fetch. A new leader that still has the whole log sends none. One whose log begins
earlier fails an assertion with each notice.

**Fix.** `AppendSerializer` remembers the open notice. It repeats it in a new leader's name before each append, and gives a new leader's notices its index. A fetch that fails ends as one that found no checkpoint, so that both sides agree on when it is over.

**Wrong guess.** I first suspected the new redialling of silent connections.

**Option that lost.** Starting the voter over, which takes it out of elections until enough others answer.

**Cost.** None.

**Test.** `AppendOrderTest.aFetchThatAnOldLeaderBeganHoldsUpNoNewOne`.
