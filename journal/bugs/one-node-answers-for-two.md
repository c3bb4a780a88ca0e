# A node at a dead node's address answered for both

**Found by** an independent test of the operator's tools.

**How it showed.** A new log node got a dead one's IP address. Batches were acknowledged with two copies, and the dead node showed as catching up.

**Cause.** A call went to an address, and any node of the cluster that listened there answered it. Quorums counted the names that were called.

**Fix.** A member's address carries its name, the serving end gives its own in its greeting, and a caller sends nothing to another. That covers every
call: blocks, marks, heartbeats, relayed broadcasts, and a node's calls to its own address.

**Not taken.** Refusing such a list in `configure` cannot see that two host names lead to one machine, and reusing an address is a fair thing to do.

**Also checked.** Ratis does not look at whom a message is for, so two voters' names that led to one machine would have counted twice. The filter refuses those.

**Cost.** A few bytes in each greeting.

**Tests.** `NettyTransportTest.aNodeNeverAnswersForAnotherThatHadItsAddress` and `CatalogTest.aVoterTakesNoEntriesThatWereMeantForAnother`.
