# A list that was cut inside its last ID erased a bystander

**Found by** an independent test of the loader, as a lead, and shown on a real node.

**How it showed.** An opt-out list that ended in `15` in place of `1502` erased household 15 for good, and `erase` succeeded. With 100 or more IDs of one length the list was refused, but `erase` had no option to say that it was whole.
`load --remove` and `delete --segment-file` read a cut ID in the same way.

**Cause.** Only [a replacement](cut-or-flipped-file-drops-households.md) required a line end.

**Fix.** Whatever takes pairs out requires one, unless `--unended-line` is given: `erase`, `delete`, and a load whose last row removes and ends in an ID. The row is withheld even from a large load.
Taking a last ID that is as long as the others was dropped, since `1000` is cut to `100` below `999`.

**Cost.** Lists from programs that do not end their last line need the option.

**Tests.** `CommandsTest.aListThatMayBeCutInsideItsLastIdTakesOutNoBystander` and `DamagedFilesTest.removalRefusesALastIdThatIsUnended`.
