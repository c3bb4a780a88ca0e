# Lists of segments were read as raw lines

**Found by** an independent test of files as users save them.

**How it showed.** With a spreadsheet's `acme/1,` in `--exclude-file`, a plan picked the excluded segment. Quotes, a header and UTF-16 were refused elsewhere.

**Cause.** The lists had a reader of their own, and only exclusions were cleaned, by planning twice.

**Fix.** `SegmentFile` reads through `SegmentSheet`, and gives each line as written and bare. Where they differ, `IdLists` searches the cluster for the written one. That replaces the second plan.

**Cost.** Such a list takes one search for each 1,000 segments that it spans.

**Tests.** `CommandsTest.aListOfSegmentsIsReadAsASpreadsheetSavesIt` and `aDeletionNeverGuessesWhatItsFileMeans`.

**Rejected.** Letting `delete` take the written ID if it exists. Repeating the command would then delete the bare one too.

**Failed try.** An independent check found that the first version took `Acme|Segment|One` for a header, and bare IDs above a header for a title. What is skipped is now looked up in the cluster too.
