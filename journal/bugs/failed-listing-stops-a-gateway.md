# A place whose listing failed partway stopped gateways

**How it showed.** With a folder that opens but gives an I/O error when it is read, as a share may, one erasure stopped each gateway that was no voter.

**Cause.** The thread that saves erasures caught only refusals. Java reports such a listing by an unchecked exception, and a node stops when one leaves a thread.

**Fix.** An attempt reports any exception, and is repeated like one that was refused.

**Test.** `AttemptsTest.aListingThatFailsPartwayIsReportedAndTriedAgain`.
