# SIGTERM dropped a request whose headers were arriving

**Found by.** An independent test of routine operations, on 0.7.0.

**How it showed.** A request began 1 s before the signal and ended 3 s after it. Its connection was closed with no answer.

**Cause.** A stopping gateway waited only for requests that had reached a handler.

**Fix.** It also waits for each connection that is in the middle of a request, and up to 5 s for one that has yet to bring its first. Idle connections that have been used are not waited for, or any client's pool would make each stop take 30 s.

**Failed try.** At first an unused connection was awaited like any other. An independent test of the fix showed that one held the stop for its full 30 s.

**Tests.** `GatewayStopIT` and `StoppingTest`.

**Cost.** A connection that never sends anything makes a stop take 5 s.
