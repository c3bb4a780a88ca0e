# A move back sticks on a folder that cannot be read

**Found by** an independent test of [the fix for lost moves](lost-move-strands-a-group.md), on real nodes.

**How it showed.** The first node that the leader chose could not open its folder's data. The group got 503 and a drain did not end, though two nodes had whole folders. Restarting that node freed it.

**Cause.** From reading, `ReplicaManager` takes a folder that it will try again out of those that it reports as unusable.

**Later.** [Replicas that cannot serve](../replicas-that-cannot-serve.md) has the fix.
