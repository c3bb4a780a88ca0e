# Streams held back or dropped their first rows, and named pipes sent nothing

**Found by** an independent test of clients and connectors.

| how it showed | cause | fix |
|---|---|---|
| 1,000 good rows that came with a bad one at a stream's start were not saved. | Rows before a bad one were sent only if some had been sent already. | A stream's are always sent. |
| The first rows of JSON Lines waited for another line. | `PushbackInputStream` asks for more before it returns what was pushed back. | The first bytes are put before the rest with a `SequenceInputStream`. |
| With as many named pipes as cores, nothing was sent. | Each read held the carrier of a virtual thread, and uploads need one. | Pipes are read on platform threads. |

The same mistake, that one pipe may wait for another, was in two more places. A pipe beyond the fourth got no reader until another ended, so each has its own
thread. And pipes were opened in turn, so a silent one held back all: they are opened together, and once one proves to be a stream the load does not wait
for the others. With `--op-column` they are still read in turn, since their order matters.

**Cost.** Two threads for each pipe.

**Tests.** `SlowPipeTest.rowsBeforeABadOneAreSavedThoughTheyCameWithIt`, `aLoneRowOfJsonDoesNotWaitForTheNext` and `noNamedPipeWaitsForAnother`.

**Failed try.** An independent test of the fix found that a bad row in one of two pipes hung the load with no message. The pipe was never closed, so its writer blocked, and the load waited for
the other. A pipe is closed when its reading ends, and a bad one ends the others, each with its whole rows saved. Test: `SlowPipeTest.aBadRowEndsTheLoadThoughOtherPipesStayOpen`.
