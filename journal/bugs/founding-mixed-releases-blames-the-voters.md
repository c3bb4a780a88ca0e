# Founding a cluster of mixed releases blamed the voters

**Found by** an independent test of upkeep. With blank voters on the older release and a gateway on the newer, `init` said that the voters must run, though they did.

**Cause.** Blank nodes of two releases speak different levels, so their link is refused. `FoundingCall` dropped that refusal's text.

**Fix.** It passes the cause on. A new cluster still needs one release on all nodes.

**Test.** `FoundingCallTest`.
