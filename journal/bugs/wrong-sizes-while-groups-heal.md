# Queries got wrong sizes while copies were healed

**How it showed.** In a test of the solver whose steps came from a copy that lacked 300 pairs, a search listed 300 and not 600.

**Cause.** A copy answered until it gave way, and a gateway's sizes are only ever added to. So they stayed wrong until its next audit, which cannot end while any group's copies differ.

**The first fix,** in 0.8.0, had pools of up to 200,000 segments counted afresh once an audit had seen copies differ. Larger pools, and healing between two audits, stayed open. Refusing queries was ruled out, since it would have stopped plans for a whole roll.

**Fix.** Data of level 7 now comes only after a full stop, when no gateway has sizes. If the cluster has ever had a date, a replica that is opened at that level gives no answer, step or backup until it agrees with every other holder.
The leader raises the level only after that, so the level itself records that the comparison is due, and no restart can skip it. The audit stays, without its cases for a roll.

At later levels a copy answers until it is seen to lose, and no longer. Finding the segments that differ comes before its rebuild, and took two minutes for 3,000 of them on a busy machine.

**Options that lost.**

| option | why not |
|---|---|
| Go on without a holder that has been dead for `dead_seconds`. | In the known case the node that was down has the one sound copy. If it wins later, the sizes are wrong again. |
| Hold only the replicas that have days. | A harmed copy may have lost them all, and would answer before a peer told it. |
| Refuse at the gateways. | Their sizes would still be built from the losers. |

**Cost.** Such a cluster answers no query until each copy has been read three times, at full speed.

**Tests.** `FirstLevelTest`. It replaces a test that spoiled a gateway's table by hand, and was expected to fail. `DifferingCopiesTest.aCopyThatMustGiveWayAnswersNothingMeanwhile` is for later levels.
