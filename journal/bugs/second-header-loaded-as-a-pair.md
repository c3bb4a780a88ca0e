# A second header was loaded as a pair

**Found by** an independent test of the loader, as a lead, and shown on a real node.

**How it showed.** In joined files, `user_id,audience` below `segment,household` became a pair, and the rows after it loaded swapped. Over HTTP, even a repeat of `segment,household` became a pair.

**Cause.** The loader knew a header only by the names that it looks for, and the gateway only on line 1.

**Fix.** `ColumnNames` refuses a household that is spelled like a column's name. IDs of letters spell `id` or `uid` now and then, so only the first word of each length is judged.
The gateway refuses a row of its own two names. Judging the segment's cell too was dropped, since `email` is a good segment.

**Cost.** A household such as `user` needs `--verbatim-ids`. A header whose word for the household is not like any of the usual names is still a row.

**Tests.** `TextTest.secondHeaderWithOtherNamesIsNoPair`, `idOfLettersMaySpellAColumnsName` and `MistakesTest.aSecondHeaderIsNoPair`.

**Failed try.** An independent test of the fix loaded `segment,sha256_email` as a pair, since a name could have a digit only in its last word. A digest's name may come earlier too.

**Open.** Any other word is a valid household, so `secondHeaderWithAnUnusualNameIsNoPair` is expected to fail.
