# After a revert under a rule of expiry, pairs lost their days and replicas came to differ

**Found by** an independent test of expiry against a plain model, and again by a check of clients' records.

**How it showed.** 200,000 reverted pairs still counted 58 days after they were seen, under a rule of 30. With one node down over a midnight, a pinned exact count was 1,000 from that node and 201,000 from the others.

**Cause.** A revert wrote a header with no day, and then a *raise* for each pair that stayed. A raise counts only over a record that sets a day. The first whole merge of the days took the header for one with nothing left to clear, and dropped it.
The pairs then read as undated, and the next sweep dated them today. A replica that had not merged yet removed them instead.

**Fix.** Either half is enough among new nodes, and a roll needs both.

- A merge that drops such a header turns its segment's raises into sets (`DaySource.asOldest`). That covers reverts from a gateway of 0.7.0, and those that are on disk and not yet merged.
- A revert's header now has a day that is due under any rule. No merge drops that, so replicas of 0.7.0 keep the days too.

**The option that lost.** Reading a raise with nothing under it as a day is one line. But a pair that was named while its rule was set has no day, and a late batch would then make it expire early. Old and new replicas would also sweep the same files differently during a roll.

**Days that 0.7.0 has hidden.** Until the next sweep they are still on disk, as raises. From format level 8 on, when every replica can do it and no segment misses a new rule, a sweep takes such a raise for the pair's day.
`DaysTest.aSweepAfterTheUpgradeRecoversHiddenDays` shows it.

**Cost.** Such a sweep is a new kind of record. A reverted segment keeps one header, and the block of days that has it takes up to three bits more a record.

**Tests.** `ReplicasAgreeTest` gives three stores one history with every kind of change, and lets them flush, merge, trim and restart at different times. All three of its seeds failed without the first half, with `expected: 20003 but was: 0` and the like, and 30 seeds pass with it.
`RevertDuringRollTest` covers the second half. The older model tests missed the bug since the store's had no reverts, and the gateway's never merged days.
