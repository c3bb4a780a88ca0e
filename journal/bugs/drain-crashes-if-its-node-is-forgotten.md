# `drain` crashed if its node was forgotten meanwhile

**Found by** reading the code, and then shown by suspending `drain` and running `forget` beside it.

**How it showed.** `drain` ended with a stack trace, though the node had been drained.

**Cause.** It took for granted that `status` still lists the node.

**Fix.** A node that has left the list is drained, since no other can be forgotten.

**Test.** `RetireTest.aDrainEndsWellIfItsNodeIsForgottenMeanwhile`.
