# An interrupted revert left its load open, and its repeat started over

**Found by** a review of the code, and shown by an independent test of expiry.

**How it showed.** `reach revert` was killed after one page, and repeated. The repeat staged every page again. The first load stayed open for six hours, in which no household was forgotten. A revert that needed over the client's ten minutes could never end. One that an overload cut off failed to abandon its load.

**Cause.** The steps' keys followed from the request's, and each command takes a new one. The abandoning used the request's deadline, which had passed.

**Fix.**

- The steps' keys follow from the snapshot and the selection, so any repeat goes on with the same load. If another request commits or abandons it first, the next load's key follows from that one's number.
- The leader abandons a revert's load once the snapshots before it have expired, since nobody can then finish it. So it holds room no longer than the pin does. Such a load is marked by a prefix that no ID can have, which voters of 0.7.0 store too.
- Abandoning has a deadline of its own.

Abandoning as soon as the client has gone was turned down: a retry after a broken connection would start over, and a killed gateway would still leave its load.

**Cost.** Two more reads of the catalog for each time that the same revert was made in the last hour.

**Tests.** Three in `RevertsTest`. The deadline was checked only on real nodes, since it takes an overload of 15 s.
