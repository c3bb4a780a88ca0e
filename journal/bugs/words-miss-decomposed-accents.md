# Words missed a name with decomposed accents

**How it showed.** A plan that excluded `rosé` picked a segment whose name had the `é` as `e` and an accent. `rose` found that name too.

**Cause.** The search folded case one character at a time, and compared bytes.

**Fix.** Words, IDs and names are compared in NFKC, on snapshots of level 9. [The design](../several-selections.md) says why.

**Tests.** `WordSieveTest.aWordIsFoundWhateverItsFormAndTheTexts`, `WordSearchTest` and `SelectionsIT`.
