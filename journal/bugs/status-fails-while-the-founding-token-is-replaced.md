# `status` failed while the founding token was replaced

**Found by.** An independent test of routine operations, on 0.7.0.

**How it showed.** The manual has the operator write the new token everywhere, and wait for `status` between restarts. That got 401 until every gateway had restarted.

**Cause.** A gateway read the token only at its start.

**Fix.** Before it refuses a request for the status, a gateway compares the token with its file as it is now.

**Options.** A client that tries every gateway still fails until the first has restarted. Switching tokens as soon as the file changes would end the old one, and the metrics token, sooner than the manual says.

**Test.** `GatewayStopIT`.

**Cost.** One small read for each such request with an unknown token.
