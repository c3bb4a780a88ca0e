# A stream whose header came early lost its guards

**Found by** an independent test of the clients and connectors.

**How it showed.** With `(echo header; query) | reach load -`, comments, row numbers and rows of two columns all loaded.

**Cause.** The sample ended at the header, and the guards looked only once.

**Fix.** The reader waits for a first row before it sets the guards up, and goes on learning what first cells are like.

**Cost.** A first row of lists that starts with 0 or 1 and has one cell too many waits for the second.

**Tests.** `SlowPipeTest.rowsThatComeLongAfterTheirHeaderAreJudgedAsAnyOthers`.
