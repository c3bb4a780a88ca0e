# An accepted loss could give up the log of a voter that was slow to start

**Found by** `HistoryIT`, on an overloaded machine.

**How it showed.** Two voters were empty, and the third had an old log. With the loss accepted on all three, the empty two founded a new history, and the third was told that its log went on in another way.

**Cause.** The override took any majority of reports. It also needs every voter's promise to fork, but a node gives that as soon as it listens, while its voter may still be checking its disk.

**Fix.** The override waits for every voter's report, so the voters do go on from the newest log among them.

**Cost.** A voter whose disk cannot be opened must be emptied before a loss is accepted.

**Test.** `RecoveryRulesTest.acceptingALossDoesNotGiveUpTheLogOfAVoterThatIsSlowToStart`.
