# Silent Raft connections outlasted an outage

**Found by** an independent test of the libraries and the system.

**How it showed.** After 115 s in which all packets were dropped, the cluster stayed down for 109 s more. A voter that was replaced at another address stayed out for over 18 minutes.

**Cause.** Ratis keeps a connection until TCP gives it up, and its gRPC channels have no keepalive. Votes and entries queued behind TCP's timer, which doubles to 120 s, or went to the old address.

**Fix.** `Redialer` replaces a connection after 6 s of silence: before a vote, and from a thread beside each appender. The appender's own thread cannot do it, since it blocks on a full stream. A follower that was sent a large request gets longer, at 1 Mbit/s, or a thin link would never deliver it. Keepalive would be simpler, but Ratis offers no way to set it.

**Failed tries.** Asking Ratis for its connections while it builds the server fails, since the server has no id yet.

**The same mistake elsewhere.** Reach's own calls already close a link after 6 s of silence.

**Cost.** A leader dials an absent voter anew every 6 s.

**Tests.** `SilentConnectionTest`.
