# With a group missing, most planners were told of an overload

**Found by** an independent check of recorded requests.

**How it showed.** Of 80 planners, a few got the 503 that names the shards, and the rest 429. Apart from that, a search waited 30 s at a gateway that had lost the voters, where a plan was refused after 5 s.

**Cause.** Plans keep their places while they wait for a group, and the queue behind them knew only that it was long. A search made its own deadline, and did not run on the request's clock.

**Fix.** While a query has waited for half a second, the gateway calls the roll of the groups, once every 2 s for all queries. If one is missing, the queue sheds nobody, and each query ends at its timeout with that refusal. Searches run as other queries do.

**Option that lost.** A roll call for each query that is about to be shed, which would multiply a flood.

**Cost.** An empty request to each group every 2 s while queries queue. A query with a timeout under about 3 s can still end before the first roll call has.

**Tests.** `SolverTest.plansThatQueueBehindThoseWithoutAShardAreToldItsNameToo`, and `TimeoutTest.aSearchHasTheRequestsClockLikeAnyQuery`.
