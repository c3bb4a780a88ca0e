# SIGTERM dropped a request whose headers were arriving

**Found by.** An independent test of routine operations, on 0.7.0.

**How it showed.** A request began 1 s before the signal and ended 3 s after it. Its connection was closed with no answer.

**Cause.** A stopping gateway waited only for requests that had reached a handler.

**Fix.** It also waits for each connection that is in the middle of a request, or has yet to bring its first. Idle connections that have been used are not waited for, or any client's pool would make each stop take 30 s.

**Test.** `GatewayStopIT`.

**Cost.** A connection that never sends anything makes a stop take its full 30 s.
