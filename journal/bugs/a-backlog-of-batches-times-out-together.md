# A backlog of batches timed out together

**Seen** on seven one-core machines. After a power cut, 128 senders' backlog kept two cold gateways from acknowledging anything for two minutes.

**Cause.** A gateway admitted 60 to 80 batches at once, and they took equal turns on its one parser, a buffer at a time. So none ended before all were near their deadline, and each was then uploaded again.

**Fix.** `ParserCores` gives the parser to the oldest upload. Each byte makes one count as a microsecond younger, so that live batches still pass a bulk load's. `ParserCoresTest` checks the order. The run on many machines was not repeated.
