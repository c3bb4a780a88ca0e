# A regrouping filled a heap, and stopped ingest

**How it showed.** A shard node with room for 1.8M households held 0.84M, so a regrouping began. Ingest went on, and 80,000 households later every add got 503. The regrouping still switched, after which it cannot be cancelled. The refusals lasted until the old groups were dropped, which takes the pin period, and their text did not name the cause. No answer was wrong.

**Cause.** Room for both sets was checked only at the start. New groups were also spread evenly, even over nodes that they nearly filled, and a cluster grows just when its old nodes are filling.

**Fix.** A new group passes over a node that it would bring to the warning, if another has room. The regrouping gives up if its groups alone stop the adds, as it does when the log fills. It goes on if a node is full without them, since it is then the remedy.

**After the switch.** Both sets grow until the pins expire, and nothing can be given up. Only the newest set was rebalanced, and only by count. So a node could fill while others were nearly empty, and adding nodes, as the refusal advises, moved nothing.

- A node at the warning now gives a group of any set to one that would end a tenth of a heap less full. Without that margin, groups that are alike would go to and fro. This also serves heaps of unequal size, so a test that expected a full node to keep its group beside an empty, larger one was changed.
- A regrouping begins only if both sets fit under the warning. The case above would have waited for more nodes. Before, room for one more household was enough.

If the households grow by a third within the pin period and no node has room, adds still stop, and the refusal names the pin period. Adding nodes now ends that.

| not built | against |
|---|---|
| Stop feeding the old set at the switch. | Erasures, reverts and growth since a pin all read it at later snapshots. |
| Expire the pins early. | It breaks one promise to keep another. |
| Go back to the old set. | It needs a new command in the catalog, and the old set is usually the one that was outgrown. |

`CapacityTest` has a test for each fix.
