# An S3 session token with a line break was printed in an error

**Found by** an independent test of the connectors, once.

**Cause.** The HTTP library quotes a header's value when it refuses it, and the command prints that message.

**Fix.** Such a token is refused first, by a message that does not hold it.

**Test.** `S3AccessTest.aWrappedSessionTokenIsRefusedWithoutBeingShown`.
