# One token's large requests got other tokens' small ones refused

**Found by** an independent test of teams' tokens, on 0.7.0.

**How it showed.** Beside one team's 24 uploads of 1M rows, another's one-row batches waited 2 s, and one in five got 429. Beside 80 plans of 10,000 picks, so did one tiny plan in ten.

**Cause.** Tokens took turns only for a place, which needs no memory. Those who then waited for memory went by arrival, and while any waited nobody was admitted.

**Fix.** Freed memory goes to the token with the fewest requests under way, and a request that waits for it holds back no token with fewer. That alone cannot do, as an upload holds its memory for longer than the 2 s that another may wait.
So a class keeps half its budget again for each token's oldest request, and an eighth more for tokens that hold very little. The solver's queues do the same. `Bearer X` and `bearer X` are now one token.

**Option that lost.** Holding each token to a part of the budget. That slows the many clusters that have one producer.

**Tests.** In `AdmissionQueueTest`: `aTokenThatFillsTheBudgetAndWaitsForMoreKeepsNoOtherOut` and `freedMemoryGoesToTheTokenWithFewestUnderWay`. Two older tests made a second token wait by filling the budget. They now fill the pool.

**Cost.** With several tokens a class can hold 5/8 more. The pool's limit is unchanged.
