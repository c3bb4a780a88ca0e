# A gateway that was catching up refused good batches

**Found by** an independent check of recorded requests.

**How it showed.** A gateway that had been paused gave a final 400, `the columns look swapped`, to a batch for known segments, and even to the retry of one that was saved.

**Cause.** The guard took a name that had not arrived for a new one. By the same mistake it let a swapped batch through, since it did not know its households for segments.

**Fix.** The guard keeps the sampled rows that seem new. If they are many, it brings the names up to date and judges them then. If the catalog is away, the batch gets 503, as it would when it commits its new names.

**Cost.** One read of the catalog, shared among waiting requests, for a batch that is mostly of new segments.

**Test.** `LaggingNamesTest`, in both directions.
