# A long `all_of` ran on past its deadline, and stopped every query

**Found by** an independent stress test. A planner put 100,000 areas into `all_of` by mistake, and tried 14 times. The shard nodes
stayed busy for over a minute after the last refusal, and small counts timed out.

**Cause.** For each clause, `Audiences` priced the candidates' rows, which passes twice over a bitmap of the whole group. The deadline
was checked only when a list was read, and with no candidate left none was.

**Fix.** The price is kept until the candidates change, and every clause is a checkpoint.

**Elsewhere.** The other loops that read no list or row had no checkpoint either, and have one: sizing the clauses, testing one row
against many clauses, reading degrees, and summing every segment's size or growth. In the gateway, so has
[breaking ties by name](tied-sizes-kill-gateway.md). A plan's prefixes were put into a set that took seconds for 100,000 short ones.

**Cost.** One reading of the clock for each clause, and for each thousand households.

**Tests.** `AnswersTest.workOnManyClausesCanBeEndedAtEachOne` and `workThatReadsNoPairsCanBeEnded`.
