# Two copies stayed different for as long as the third holder was down

**Found by** a reading of [the comparison of copies](replicas-that-0.7.0-left-different.md).

**How it showed.** Only in simulation. Two copies that 0.7.0 had left different both went on answering, and no node said that it was comparing, which is all that `reach upgrade` waits for.

**Cause.** A comparison needed every holder, and after three refusals it no longer counted.

**Fix.** A holder that answers no ping is left out (`AbsentPeers`), so a difference between the other two shows. They decide alone once it has been silent for `dead_seconds`, unless some node last started on 0.7.0.

**The option that lost.** Deciding at once would take the third vote away in every roll.

**Cost.** Two copies with no evidence keep the pairs that last longest, where the third might have outvoted those. They then expire up to one period late.

**Tests.** `DifferingCopiesTest.twoCopiesThatDifferWaitForTheThirdOnlyUntilItIsDead`.
The same reading doubted that copies which refute each other end as one. [They did not always](hidden-days-and-a-few-lost-outvote-a-sound-copy.md).
