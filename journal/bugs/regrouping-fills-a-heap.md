# A regrouping filled a heap, and stopped ingest

**How it showed.** A shard node with room for 1.8M households held 0.84M, so a regrouping began. Ingest went on, and 80,000 households later every add got 503. The regrouping still switched, after which it cannot be cancelled. The refusals lasted until the old groups were dropped, which takes the pin period, and their text did not name the cause. No answer was wrong.

**Cause.** Room for both sets was checked only at the start. New groups were also spread evenly, even over nodes that they nearly filled, and a cluster grows just when its old nodes are filling.

**Fix.** A new group passes over a node that it would bring to the warning, if another has room. The regrouping gives up if its groups alone stop the adds, as it does when the log fills. It goes on if a node is full without them, since it is then the remedy. A heap can still fill after the switch, and the refusal then names the pin period.

`CapacityTest` has a test for each.
