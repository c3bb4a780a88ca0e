# Rows that all lacked consent loaded as adds

**Found by** an independent test of the fixes to loads.

**How it showed.** A file whose `consent` was false in every row was loaded. So was the partition `consent=false`.

**Cause.** A flag was noticed only if one file had both of its values.

**Fix.** Most such names tell which value ends a row: no for `consent`, and yes for `excluded`. That value alone is now refused. Removals and erasures are exempt, since their lists rightly look like that. `flag` and `status` tell nothing, so they still need both values.

A second test found that one `NULL`, `U` or second spelling hid the whole flag. Those now count as gaps or answers (`aGapOrASecondSpellingHidesNoFlag`).

**Still open.** With `--op-column`, a flag is not matched with its row's op, since Parquet's other columns are searched one by one. That was not attempted. `rowsThatSayAddButAllLackConsentAreRefused` is expected to fail.

**Cost.** A count named `dropped` that is always 1 needs `--ignore-column`.

**Tests.** `ExportsTest.rowsThatAllLackConsentAreNoAdds` and the two after it.
