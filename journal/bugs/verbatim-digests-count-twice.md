# A verbatim feed in another case counted twice

**Found by** a reading of the manual and the journal.

**How it showed.** One feed of upper-case digests, sent with and without `verbatim_ids`, counted twice.

**Cause.** The waiver of the rules on IDs also waived the case.

**Fix.** Where the cluster folds a length, a verbatim add in another case is refused. Removals pass, so that such pairs can be taken out.

**Cost.** A feed that relied on this needs the case `as_written`.

**Tests.** `DigestCaseTest.aVerbatimBatchIsNotFoldedAndNeedsACaseThatKeepsItsSpelling`.

**What is left.** Two hashes of one length, or two salts, give bytes that no test can tell from more households under one hash. Both are uniform random bytes, and linking them would mean inverting the hash. Refusing a feed that overlaps nobody would refuse every new provider (`aSecondHashOfTheSameLengthIsRefused`, expected to fail).
