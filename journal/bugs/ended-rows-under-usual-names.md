# Ended rows loaded as adds

**Found by** an independent test of files as users save them.

**How it showed.** Rows with `rowkind` = `-D`, `effective_end_date`, `Opted Out` or `Audience Exited` were added.

**Cause.** Names had to start with the telling word, and values had to be just that word.

**Fix.** Both are now judged word by word. `ChangeCodes` also refuses a column of any name that holds only letters such as `I`, `U` and `D`. It judges at the end of the input and every 1,000 values, since the first rows of grades or parties look the same.

**Cost.** More columns need `--ignore-column`, such as `campaign_end_date`. The first version also refused `Hair Removal`, `not_opted_out` and parties in sorted order, as an independent check found.

**Tests.** `TwoReadingsTest.endedRowsAreNoAdds`.

**What is left.** A column such as `flag` with 0 and 1 does not say what it means.
