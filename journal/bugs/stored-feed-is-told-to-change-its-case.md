# A feed that was stored in the other case was told to change it

**Found by** an independent test of the connectors, on a cluster that was upgraded from 0.5.0.

**How it showed.** 0.5.0 held Apple's device IDs in upper case and Android's in lower. After the upgrade, whichever came first took the case. The other was refused, and with the refusal's advice it counted twice.
The Kafka consumer took that advice by itself, and logged nothing: 2,000 households for 1,000, and every removal missed. A wrong guess did the same to a single feed.

**Cause.** [The rule](digests-in-two-cases-count-twice.md) took one case for each length as a fact about the store. It is only a choice for households that are new.

**Fix.** A batch is looked up before it is refused. If its households are stored as written, it is taken, and settles nothing. If some are, the refusal gives the counts and other advice. Only if none is does it advise a change of case.
The consumer sends each case apart, so that each gets its own verdict. It logs each change of case, and has `--verbatim-ids`.

| idea | why not |
|---|---|
| Take a batch if any of its households is stored as written. | One stray would let thousands of new ones in, to be counted twice. |
| Have the consumer never change a case. | One odd message would stop the topic, or be dropped. |
| Let a verbatim batch correct a guess again, as 0.5.0's `load` always sends such batches. | A side feed then overturns a right guess. Either way, a later source in the losing case counts twice. |
| Look up every batch. | It doubles the round trips of every feed of digests for good, and stops it while a group is away. |

**Cost.** A batch in the other case takes two more lookups, and gets 503 while a group is away.

**Open.** A batch that adds in the cluster's case is not looked up, so a stored feed that is given that case counts twice (`DigestCaseTest.aSecondFeedThatIsGivenTheClustersCaseIsNotCountedTwice`, expected to fail).
The old advice is still given to a batch with none of its sampled households stored, and to a gateway's first batch after another gateway corrected an old guess.

**Tests.** `DigestCaseTest.aFeedThatIsStoredInTheOtherCaseGoesOnAsItIsWritten`, the two after it, and `LateRequestsIT.theConsumerLeavesAStoredDigestInItsCase`. Without the fix they get the old refusal, and the consumer's count is wrong.
Three older tests used the refusal of a stored feed to show which case stood. They now show it with a new household.

An independent test of the fix showed that it had weakened six others, which took a stored feed's 200 as proof that a guess was open. They now check the case too. It also found [a sample that was no sample](sorted-batch-is-judged-by-its-start.md) and [two faults of the consumer](kafka-consumer-drops-a-removal-of-another-spelling.md).
