# The Kafka consumer dropped a removal, and folded a stored feed in mixed case

**Found by** an independent test of [the fix for stored feeds](stored-feed-is-told-to-change-its-case.md), with a real broker.

| how it showed | cause | fix |
|---|---|---|
| A producer removed each ID in upper case and added it in lower. The segment had 2,000 households for 1,000. | That fix left out any change that another spelling undid. But the removed spelling was stored. | It first left out only adds, and sent removals first, which [failed too](kafka-consumer-reorders-a-poll.md). Nothing is left out now. |
| A feed that 0.5.0 had stored in mixed case was folded: 1,498 for 500. | Such IDs are refused as they are read, and never looked up. | The consumer stops, unless it has an option. |
| An operator followed its advice, `--one-key`, and new Apple IDs were folded. | The name and the advice were true of that feed too. | The option is `--change-case`, and the advice starts with `--verbatim-ids`. |

**Failed try.** Asking for the option only when an add was left out let a removal overtake its add from another partition. `theConsumerJoinsNoSpellingsWhoseChangesHaveNoOrder` caught that.

**Dropped.** Never changing a case unasked would close the last gap, a first batch of only new households on one partition. But one odd message would then stop every such topic, which [an earlier fix](kafka-consumer-drops-good-messages.md) rules out.

**Cost.** One message in mixed case stops the consumer until it is given an option, so `theConsumerLeavesEachLengthOfDigestInItsOwnCase` passes one for those messages.

**Test.** `LateRequestsIT.theConsumerRemovesASpellingThatIsReplacedAndFoldsNoMixedCaseUnasked`, which counts 2 for 1 without the fix.
