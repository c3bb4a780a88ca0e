# A paused shard node held up `reach upgrade`

**Found by** an independent test of [the comparison of copies](healing-drops-sound-pairs.md). No release had it.

**How it showed.** With one node paused, `upgrade` was refused for about 45 s after a peer's restart, and named that sound peer.

**Cause.** Each group's comparison waited three times for 10 s before it gave up on the peer, one group after another.

**Fix.** A peer that has kept one step waiting in vain is left out for all groups, until it answers a probe that nothing waits for.

**Cost.** `upgrade` does not wait for such a peer, just as for one that is down.

**Test.** `DifferingCopiesTest.aHungPeerIsWaitedForOnceAndComparedWhenItGoesOn` fails without the fix. Its first form paused the whole node, and passed. It now hangs only the digests.
