# A node that began to trickle held a call for half a minute

**Found by** an independent reading of [the rules for slow links](../slow-links.md), and then in the simulation. No release had it.

**How it showed.** A reply needed a second from each of three servers. When the one that was asked fell to 5 kB/s, the poll took 22 to 32 s.

**Cause.** There were two.

- A link was only slow or not. Once every other node's was known to be slow, a moving call was never hedged, however much slower its own link had become.
- The time left was judged by the mean pace of the whole message. One that began quickly and then trickled seemed nearly done, so its healthy copies were dropped.

**Fix.** The pace is that of about the last 0.4 s, and a slow link is remembered with its pace. A moving call is also hedged to a node that would send the whole message in a third of the time that is left.

**Cost.** The batch of 13 MB over links of 20 Mbit/s sent 95, 93 and 93 MB between the sites, against 89, 82 and 86 before. It was acknowledged after 14 to 16 s, against 13 to 15, on a busy machine. The cluster was healthy as soon.

**Test.** `TricklingNodeTest`.
