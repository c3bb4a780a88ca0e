# A drain removed the way out of a notice

**How it showed.** Of four nodes, a voter and the fourth were stopped, and two were added. Batches waited for [three earlier nodes](two-voters-miss-an-added-node.md), as they should. The fourth was then drained and forgotten, as one does with a dead machine. `status` still said to start it, but starting it changed nothing. Only the voter could bring ingest back. Nothing was lost.

**Cause.** A forgotten node gets no notice, and a drained one leaves the list at the next change of members.

**Fix.** While too few of the list answer, none of it can be drained. Such a drain could not be marked anyway. The sender checks this, as it checks who is left to take the data, so the catalog's rules are the same.
The first try refused with 409, and `drain` only timed out: a 409 is remembered under the request's key, which needs a mark. So it is a 503.

| not built | against |
|---|---|
| Leave forgotten nodes out of the message. | It would be true, but the way out would still be gone. |
| Keep a list for each change. | It would keep a drained node useful, but not a forgotten one, and it changes the view. |
| Count a forgotten node as notified. | It would end the wait where no machine can take a dead one's address. But a node that is only cut off can be forgotten too, and would still vouch. |
