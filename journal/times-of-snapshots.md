# The snapshot of a time

A revert to a time [went to the wrong snapshot](bugs/a-time-names-the-wrong-snapshot.md) in silence. It must now be right, or be refused with the two that it may mean. A refusal is no answer, so it has to be rare.

## Many snapshots

Level 9 keeps 20,000 times of 16 bytes, and thins them. Snapshots have consecutive numbers and come milliseconds apart, so a page of 1,024 needs two bytes for each. 4,096 pages are at most 8 MB, which is an hour at a thousand commits a second. Older pages go into the thinned list. A gap in its numbers shows where times were dropped, so level 9 refuses there too, with no change of format.

## Wrong clocks

| option | against |
|---|---|
| Stop at the first snapshot with a later time. | After a clock that was ahead once, every later time names the snapshot before that. |
| Never let the time fall. | The same, and a JWT's expiry goes by that time. |
| Refuse whenever two snapshots fit. | A clock that was a day slow for a second would spoil a day. |
| Check each time against the catalog's own. | That stands still during an outage, so it shows only clocks that were ahead, and only if the clock is right now. |
| **Keep the spells in which the clock ran steadily.** | Chosen. |

By its snapshots alone, a slow spell looks like the mirror of a fast one. But the catalog gets a time twice a second, so it knows which times the clock has *shown*. A time that one spell showed is answered from that spell, and one that two showed is refused. One that none showed came during an outage or under a wrong clock. It is answered if no snapshot lies between the nearest readings.

A time within a long wrong spell is answered by that clock, which is also what the history prints for it. Nothing in the cluster knows better.

## Commands in the history

Batches are summed by token, minute and now the fence's `sender`, which each client draws. A program that makes a client for every batch would push out 100,000 entries in minutes, so a token has 16 such entries a minute, and one for the rest.
