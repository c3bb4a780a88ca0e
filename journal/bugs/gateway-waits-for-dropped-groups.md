# A gateway waited six hours for groups that were dropped

**Found by** two independent tests, of regrouping and of recovery. A gateway started from sizes that it had saved before a regrouping, while it could reach no shard node. The old groups were dropped meanwhile. With every node back, it refused all plans until it was restarted.

**Cause.** It asked the old set for the growth since its saved sizes, with a deadline of six hours. A dropped group has no replicas, and the call waited for one. A long count, or any other round, could wait in the same way.

**Fix.** Every round, direct or through hubs, looks four times a second whether its set has been retired, and then refuses. The look is in the wait and not in the choice of a replica, since a call that is open at a paused node chooses no other. The refusal is one that may be retried, and not an expired snapshot: another set may still have that snapshot. The gateway then leaps again.

**Cost.** None that can be measured.

**Test.** `DroppedGroupsTest`.
