# Copies of a crowd's plans are refused

**What happened.** With 800 planners on three gateways, runs had 0, 40 and 2,389 refusals, though no plan waited over 15 s of its 30.

**Why.** A client copies a call to another gateway after three usual waits, and at least a second. It learns the usual wait from answers, so it knew none when all began, and copied every plan to every gateway.
Each queue then held 800 plans and not 267. At a cold gateway's pace that is over 30 s, so newcomers were refused as hopeless. The copies would have been given up long before their turn.

**The fix.** The client also looks at its open calls. It sends no copy to a gateway that holds a crowd of them, half of which have waited a third as long, unless the first gateway has stalled.

Two gateways had 400 planners on four busy cores. The first run, on cold nodes, had 5,992 refusals, all of them by the queue's pace. In the next runs the gateways found 706 and 536 calls given up without the fix, and 240 and 53 with it, and refused none.
A third run with the fix met a stall of the whole machine, and says nothing.

On 32 quiet cores, the run that had 2,389 refusals then had none, and a p99 of 10.6 s in its first 20 s against 12.6. That is one run, of a build with other changes too.

**What is left.** Separate clients cannot see each other's calls, so each one's first plan is still copied. A queue's pace does not count those who leave it.
