# Rows that all lacked consent loaded as adds

**Found by** an independent test of the fixes to loads.

**How it showed.** A file whose `consent` was false in every row was loaded. So was the partition `consent=false`.

**Cause.** A flag was noticed only if one file had both of its values.

**Fix.** Most such names tell which value ends a row: no for `consent`, and yes for `excluded`. That value alone is now refused. Removals and erasures are exempt, since their lists rightly look like that. `flag` and `status` tell nothing, so they still need both values.

A second test found that one `NULL`, `U` or second spelling hid the whole flag. Those now count as gaps or answers (`aGapOrASecondSpellingHidesNoFlag`).

**With `--op-column`** such adds still loaded, and a file in which only removals lacked consent was refused, since a flag was judged without its row's op. Only the adds' flags now count, partitions included. Parquet's other columns are read one by one, so a row group's ops are first read into a bit set.

**Other spellings** loaded too: `marketing_consent`, `opt_in_status` and the value `denied`. Taking any name that ends in `consent` was rejected: `sms_consent` and `needs_consent` say nothing of advertising.

**One odd cell,** such as `Pending` or `-1`, still hid every no, as a third test found. No list of gaps is complete, so under a name of consent each no is now refused by itself.

**Cost.** A count named `dropped` that is always 1 needs `--ignore-column`.

**Tests.** `ExportsTest.rowsThatAllLackConsentAreNoAdds` and the two after it, `rowsThatSayAddButAllLackConsentAreRefused` and the four after it, and `ParquetTest.onlyRemovalsMayLackConsent`.
