# Bad Kafka messages were committed with no dead letter

**Found by** an independent test of feeds. 999 adds and then a removal had the household `undefined`. Only the removal became a dead letter, and all were committed.

**Cause.** The adds were left out of the batch, since the removal would undo them. Reach refused the removal, and the messages were then matched to it by their op too.

**Fix.** A refused row stands for every message of its pair in that poll. The same test had read that a full disk can cut a letter short, and that the next one would be joined to it. The next now begins a line, and the file's folder is synced before the commit.

**Test.** `KafkaConsumerIT.badAddsThatABadRemovalFollowsAreDeadLettersToo`.
