# A list that was cut inside its last ID erased a bystander

**Found by** an independent test of the loader, as a lead, and shown on a real node.

**How it showed.** An opt-out list that ended in `15` in place of `1502` erased household 15 for good, and `erase` succeeded. With 100 or more IDs of one length the list was refused, but `erase` had no option to say that it was whole.
`load --remove` and `delete --segment-file` read a cut ID in the same way.

**Cause.** Only [a replacement](cut-or-flipped-file-drops-households.md) required a line end.

**Fix.** Whatever takes pairs out requires one after an ID that is shorter than all the others, or the first to be shorter than the one before, unless `--unended-line` is given: `erase`, `delete`, and a load whose last row removes and ends in an ID. The row is withheld even from a large load.

**Tried and undone.** The first form refused every unended list. That stopped whole opt-out lists from editors and scripts, even of UUIDs, and two of the project's own tests of plain use had to change.
Refusing any last ID below the longest still failed those two tests, whose lists are unsorted numbers. Such lists are far more common than cuts, and a nightly job would have failed by chance.

A test of that rule found that a line of spaces counted as a short ID, and turned the check off. Blank rows are passed over.

**Still open.** A cut that leaves an ID of a length that could be expected, as among unsorted numbers, gives the same bytes as a whole list, and is taken.

**Cost.** Lists from programs that do not end their last line need the option, if their last ID is that short.

**Tests.** `CommandsTest.aListThatMayBeCutInsideItsLastIdTakesOutNoBystander` and `DamagedFilesTest.removalRefusesALastIdThatIsUnended`. `DamagedFilesTest.removalRefusesACutIdOfALengthThatCanBeExpected` is expected to fail.
